# One dead log node and one restart

## The problem

A replica cannot tell an old disk from a good one, so [each start](log-recovery.md) had to hear from both peers. With one node dead,
any restart stopped the topics that the two shared, and a shuffled request touches every topic. On 150 nodes that cost 284,000 refusals
and waits of 49 s, and ended only when the dead node was brought back. Spares did not help: replacing a voter needs a leader.

The restarted replica needs the dead one only because the two may have committed something that the third lacks. There are two ways
out: have more witnesses, or make sure that the dead node takes part in no commit.

## Both were built

**Five replicas** (`74658f4`, removed by `e1b1216`). A quorum is three, so a recovery can do without one of its four witnesses.

**Demotion** (`2d32537`). A leader shrinks the voters to a pair after 2 s of silence, and records that in the object store.

Six log nodes, three storage nodes, 600 regions in 6 topics, 500,000 shuffled points/s, all on 8 cores of a busy machine. The steady
figures are two alternating runs of 25 s each; the fault is one run.

| | Three, with demotion | Five |
| --- | --: | --: |
| CPU of the log nodes | 33.7 s, 33.7 s | 38.4 s, 37.4 s |
| Points per CPU-second, whole cluster | 230,000, 228,000 | 218,000, 219,000 |
| Log directories, in all | 615 MB, 609 MB | 898 MB, 980 MB |
| p99 wait | 138 ms, 143 ms | 126 ms, 139 ms |
| Longest wait: one node killed, and 5 s later another restarted empty | 4.0 s | under 0.25 s |
| Fewest log nodes | 3 | 5 |

Five replicas are better during the fault: writes do not notice it. We had expected them to cost two thirds more CPU, and at this rate
they cost an eighth more, presumably because a node's cost here follows its syncs and wake-ups more than its bytes. They lost on the rest. The disk
and network cost is paid all the time, for a fault that is rare. Over three zones, two zones hold two replicas each, so a lost zone
and one restart leave two witnesses where three are needed, which is the very case to be solved. And they do nothing for three nodes.

## The design

Voters are always three or two, apart from a forced recovery. A quorum of a pair is both.

1. A change that **leaves a pair** is logged first, and is in force from then on. It is stored once it is committed and both have no gaps.
2. Any other change is **stored first**, with put-if-absent on the next version, and is in force only once it is read back. Any
   voter may make one, leader or not. It changes the learner, adds a pair's third voter, or repeats the stored members.
3. Where a logged and a stored membership have the same version, the stored one is in force. So repeating the members calls off a
   change that a leader logged and did not live to store.
4. A recovery asks the other voters of the stored membership, read after its process began. A learner asks nobody.

### Why it is safe

*Quorums intersect.* Between two stored pairs, every membership in force anywhere has its voters among the same three nodes, and every
quorum is two of them. A fourth node can vote only after a pair is stored, and so after that pair's entry is committed on both. Any
two of the old three include one of that pair. So no candidate without the entry wins under the old three, and one with it knows that
they are past. This is Raft's argument for changing one server at a time; the store only takes over the serializing of additions.

*Stored voters cover all voters.* Removals are stored late and additions early. Whoever can count in a quorum is therefore a stored voter.

*Either of a stored pair can restore the other.* Commits before the pair's entry are on both, since both acknowledged it and had no
gaps. Later ones needed both. So does any election since, so the partner's term bounds the votes that matter. A vote given to the
third node came before the pair's entry was acknowledged, in no higher term. The next version ends all this, but a process that starts
after it reads it, and one that ended before it promised nothing under it.

*A third voter can be added at any time, by anyone.* It has promised nothing, it may be empty, and it cannot be elected, or help to
elect, without one of the pair. Nothing here rests on when a put lands: one that arrives after its sender has died is as safe as any.
The leader forgets what the learner had acknowledged, since a learner's restart tells nobody.

*No clock decides anything.* The 2 s only choose when to try.

### What it does not give

A restart within about 3 s of the death (5 s is promised) still waits for the dead node, and must: the two may have shared commits.
So does a restart while the survivor still has gaps. A pair needs the object store to get its third voter back, so a leader demotes
nobody unless it has just read the store. Each demotion and return leaves two small objects there, and nothing deletes them yet.

### Designs dropped on paper

| Idea | Why not |
| --- | --- |
| Demote, and leave the rest to the controller | A demoted node that is back could not stand in when the next one dies, which three plain voters survive. And the controller needs topic 0 |
| Let the survivor of a pair take over alone, as in Vertical Paxos | Needs a jump of terms, a state in which nothing may commit, and a rule that keeps the old partner's copy. Adding a voter does the same with none of these |
| Record the survivor's last position with its takeover | A put can land late, after the pair has committed more. An old disk at that position would then pass for whole |
| Log the promotion first, as before | Until it is stored, the leader and the new voter commit without the other of the pair, which a recovery still takes for the only witness |

### An empty disk

A recovery used to fetch every unflushed entry before it acknowledged anything, and in a pair that stops writes for the whole copy.
It now installs the snapshot first, as a lagging follower does. The skipped entries are on one disk until they are fetched, as they
were before, and the node is not ready until then.

## A lost zone

Six log and six storage nodes, 600 regions in 12 topics, the same load. SIGSTOP goes to a third of each and to the active controller.

**The first stall is a chain of timeouts**, and we left it. In one run of 0.3.0, which cost 3.4 s, topics had new leaders after
0.7 s. The standby controller claimed after 1.5 s and was active after 1.8 s, and only then did the storage nodes fail over. The rest was their
replay and the writes that had queued. Later runs cost 2.2 to 2.9 s.

**The second comes when replicas are replaced.** We first suspected the wait for replicas without gaps, and then fetches sent to the frozen
peer. The logs showed neither: the stall began with the first snapshot. With a zone down, every node that copies is in the quorum of
its other topics, and copying hurt them in two ways. Installing a snapshot held the node's whole journal until an index file was synced,
for up to 577 ms each time beside the copy's own syncs. And each topic asked for 16 MiB at once, on the connections and threads that
carry appends. In one run a leader heard nothing from its partner for over a second, and stepped down.

| One run a line, on a busy machine | Longest wait while 12 replicas are replaced | Time to replace them |
| --- | --: | --: |
| 0.3.0 | 1,055 ms | 4.8 s |
| With demotion | 3,707 ms; under a profiler, 1,466 ms | 4.5 s; 8.4 s |
| And small requests | 1,872 ms | 8.4 s |
| And snapshots in the journal | 146 ms; at `22264c3`, 202 ms | 2.2 s; 1.6 s |

A snapshot is now a journal record like any other, and a topic has two requests of 256 KiB on their way. The runs differ by more than
small requests alone changed, so only the last step is shown to help. It was not measured without them. They are kept for networks
slower than one machine's, where 16 MiB ahead of an append is a wait in itself; that has not been measured.

## Two older stalls

**A removal beside a replica with gaps.** Only replicas without gaps counted toward committing a removal, so damage found at that moment
stopped the topic. What needs them is only the deleting of the leaver's copy. So the removal now commits by the ordinary rule, its
*storing* waits, the leaver still serves entries, and after 2 s the change is called off.

**Two nearly full disks and a restart.** The flood of [full log disks](full-log-disks.md#unequal-disks-and-restarts) passed seeds 1 to 3,000, and
failed twice in a run of 12,000 more that was cut short. In seed 11243 one follower declined an append, and the other was waiting for room
to fetch a snapshot's entries. The leader gave way only when both declined. It now also does so when the furthest has declined for 4 s, and
`FullDisksTest` scripts that. **Seed 3104 is not cured:** one follower's disk refuses even small records, and the other is behind.

## What attacks it

The simulator has three new scenarios, and `LogLossesStopNobody` checks the times. At `22264c3`, 150 seeds of each passed. The log's own
`ChaosTest` now lets a dead node be demoted and then spoils another disk; 6,000 seeds passed at `a782f42`, and 1,000 at `22264c3`.

| Guard removed | Caught by |
| --- | --- |
| Demotion; taking in a spare; promoting only a learner that answers | The two scenarios of P8 |
| A pair's recovery asks the partner; the learner is in no quorum; a promotion is stored first; a demotion is committed first; the store wins a tie; a start replays a snapshot | `VOTER_CHURN`, each within 100 seeds |
| Forgetting a promoted learner's acknowledgements; storing a removal only without gaps | `ReplicaRulesTest`. 100 seeds missed the first |
| Calling off an unstored demotion; demoting only with the store in reach | `DemotionTest` |

The first `VOTER_CHURN` missed three of those bugs, so it now scripts the moments that they need. An empty disk was the wrong weapon against
a recovery that asks nobody: the stored position already keeps such a log from leading, and it takes a disk from just after the demotion.

The checker found one fault in the design. Writes resumed at once, but the backlog took 5 s to drain, since a demoted node that had never
answered counted as a full disk and so limited what could be uncommitted. Only voters count now. The checker's first draft also failed
writes that got a retryable refusal during the outage; it now allows those, and demands 2 s of every write after the limit.

On real processes, with three log nodes, the pause includes starting the JVM. We ran it three times, as the machine's other load changed.

| Load average, on 32 cores | Good disk | Old disk | Empty disk |
| --- | --: | --: | --: |
| About 90 | 6.4 s | 7.5 s | 13.3 s |
| About 60 | 4.8 s | 7.8 s | 3.4 s |
| About 30 | 3.3 s | 2.6 s | 2.1 s |

The first two runs broke the limit of 5 s and no other promise. In their worst cases the process took about 9 s and 6 s to print its first
line, and the topics had leaders 2.7 s and 1.3 s later. With six log nodes, at a load of about 90, a frozen zone and then a restart
paused writes for 4.5 s, and two nodes lost 10 s apart for 2.2 s.

## A twin and a pair

One of 12,000 seeds lost a committed checkpoint. The leader of a pair was paused and replaced. Its twin recovered from the
partner alone, as a pair allows, so the learner never heard of it. The old process woke, promoted the learner through the
store, and committed with it, while the twin and the partner elected a leader of their own.

Each reading of the memberships was already followed by one of the incarnations, so that a new voter would fence the old
process. Nobody had thought of the reader being that process: it noted its own successor and went on. Since 8222465 it adopts
nothing from such a reading, and ends. Either the twin's recovery saw the promotion and asked the learner, or the promotion came
later and whoever reads it sees the twin. For the same reason a replica that knows of a promotion only from the log reads the store
before it stands. `TwinTest` scripts the first case, and fails without the change; the second is argued, and has no test.

## A learner that the next leader never heard of

Seed 6632743 left a log node unready for good. A leader stored a new learner and was deposed before another voter had read that
or taken it from the log. The next controller did not ask for the move, so nothing made the next leader read the store. A learner
with no leader already told the voters to read it, but this one still remembered the old leader. Now it does so whenever its
leader has been silent for 2 s. We first suspected that `Backfill` searched too seldom; the learner had no gaps.

## A leader that never heard of its learner's successor

In seed 11037173 one of a pair took in a spare while the other restarted. The other was elected before the put was read back, so its author
was by then a follower, and only leaders and candidates announced what they read. The old learner had dropped the topic, and the new one had not
heard of it. The topic stayed at two copies until the leader's reading of each minute.

| Option | Why not, or why |
| --- | --- |
| A leader reads while its learner is silent | A lost zone silences a learner of every topic, just when failovers need the store |
| Followers announce what they read too | One message, which may be lost. And a node that restarts reads a version without seeing it change |
| **Every message names its sender's stored version** | Chosen. It costs two or three bytes, is repeated with every heartbeat, and causes a reading only where there is something new |

A node without a replica sends nothing of its own, so it answers a sender that is behind. 0.4.0 skips the field and sends none, so its nodes
are as they were until they are upgraded. A version that no running peer has read, such as a put that landed after its author died, still waits for
the next reading. Until then all members agree, as if it had not been stored, and any change that they try collides with it and reads it.

Two of `StaleMembersTest`'s cases failed before, and the third shows that a silent learner causes no reading. 1,691 new seeds of `CHAOS`, `VOTER_CHURN` and the other log scenarios passed.

## A whole zone, on separate machines

The first loss of a zone at the full shape stopped all writes for 75 s, until the zone came back. It was the zone with the log's leaders, and
the regions had a deep unflushed backlog. A third of 12,000 regions replayed at once, a reader that got no answer in time asked again, and a log
node served each repeat afresh, with its own search of the index. Since 8658b147 a repeat joins the read that is under way. We have no profile of the
stall, so that cause is inferred from the code and the logs.

| After the change, under shuffled load | Longest wait at the loss | When another zone's log node then restarts |
| --- | --: | --: |
| A zone of followers | 1.8 s | 4.5 s |
| The leaders' zone | 4.2 s | 5.0 s |
| The leaders' zone, straight after 1.37G points at 5M/s (43049664) | 4.5 s | 3.7 s |

In the first two runs every write got 204, but the backlog was shallower than in the failed one. In the third, the zone's log and storage machines were cut
off, and not its gateway. 33 of 14,985 attempts got 503, and all 1.53G points read back with the zone still away. Some refusals said that a node had
no room. Others said that the log fails to serve an entry, of regions that later read back whole: the replayer seems to take a slow log for a damaged one.

## The rules in 0.9.0

These add to [the manual](../docs/log.md).

- To demote a voter, the leader commits the change, and puts it in the object store once the pair has every entry. It does not begin while the store is down.
- A learner is promoted through the store alone. That is safe with no leader, since any two of the three include one of the pair.
- To replace a voter, a learner catches up, the voter is removed, and the learner is promoted.

So every voter that counts is among the stored ones, and a recovery knows whom to ask. Removed nodes cannot form a group of their own.
