# Log recovery: every start, both peers, the best whole log

## The problem

Raft assumes that a disk never forgets. Ours may come back old or empty (P6), and a replica cannot
tell an old disk from a good one. It may then vote twice in a term, or help elect a leader that lacks
an entry which it had helped to commit.

## The protocol, and why each part is there

Whatever a replica promised, it promised to a peer. So it asks both with a fresh nonce, takes the
highest term and the best log of the three, syncs them, and abstains in that term.

| Choice | Other option | Why |
| --- | --- | --- |
| Recovering peers answer too | Only healthy peers answer, as in Viewstamped Replication | Three nodes that restart together would wait for each other for ever |
| Votes are not stored, only terms | Store `votedFor` | A replica abstains in every term it hears of at start, so the stored vote would never be read |
| The leader opens a new session with a peer that asks to recover, and answers echo the session | Compare incarnations | Incarnations are random and have no order, so a late answer from the old process would look like news |
| The best log is pulled in pages, in place | Copy it aside and swap | The best log holds all that was committed, so whatever conflicts with it may go at any moment |
| A torn or damaged journal is just an old disk | Repair the journal in place | The recovery exists anyway. Damage only adds a mark, and two marked disks make the topic wait |
| Birth is stored once all three founders have synced a first record | Store it when the cluster is formatted | A crash between the two would leave three blank disks and a birth record, which must never start |
| Replace a voter by shrinking to two, then growing | Grow to four, then shrink | With four voters, one of them dead, "ask everyone" cannot finish, and a second quorum rule would be needed |

These were reasoned out before the code, and the rejected options were not built.

## What the seeds found

The first version passed 150 seeds of `ChaosTest` at once, and failed 11 of the next 7,850. None lost
data. All were topics that waited for ever, from two causes.

**A new learner counted as a lost disk.** With two voters, the learner is a witness, since the next
step may promote it. If the learner had just been swapped for a blank one and a voter was wiped, that
made two blank disks. Now a learner is *nominated* only once it has caught up, and only a nominated
learner is a witness.

**Two replicas stuck "copying the log" of the third.** My first guess was that the third had a
damaged entry whose only other copy lay in a peer's unapplied tail. That can happen, so snapshots now
carry the ends of recent terms, which lets a peer apply its tail. But the seeds still failed. The
trace showed no damage at all. I had argued that deleting a segment needs no record, because the
checkpoint that freed it is committed and any leader will apply it. But after a restart the checkpoint
was in the tail, not known to be committed, so the trimmed entries looked lost. The peers would not
finish recovering without them, and without the peers nothing could be committed.

| Fix | Verdict |
| --- | --- |
| Infer the trim from a checkpoint in the tail | Wrong if a file vanished for another reason, and the wrong floor would spread to peers and delete data |
| Journal a record before deleting | A full disk could never be freed |
| Two small files, overwritten in place before deleting | Chosen: one more sync for each round of deletions |

After that 30,000 seeds passed.

## What the seeds did not find

Ten rules were then removed one at a time, against 2,000 seeds and the scenario tests. Only three
removals were caught: adopting no log (269 seeds), acknowledging before the sync (111) and not
recording floors (3). The other seven need a rare order of messages: the vote floor (two ways), old
acknowledgements, committing an earlier term's entry, the stored position in votes, removal with gaps,
and the confirmation round. `ReplicaRulesTest` now scripts each against one real replica, and catches
all seven.

## The price

One dead replica and one restart stop a topic until the dead one returns, even empty. A log node cannot
start while the object store is down. And damage is found only by reading, so a flipped bit in a cold
file counts as the one bad disk for as long as that file is retained.

## A recovery that did not end

At 61e3349, seed 4018214 was the one failure in over 40,000. `l1` came back with an old disk, and `l2` and `l3` then lost power
while it was recovering. `l3` recovered at once, but the other two stayed in "copying the log of l3" for good.

We first suspected the timeout in `Adoption`, and then that entries were lost. Printing the gaps showed neither. Both were
fetching the entries of a snapshot at index 349, while the restarted `l3` knew only 348 to be committed. It held entry 349, but
serves only what it knows to be committed, and could learn no more without a quorum. A replica kept the first snapshot that it was
offered, so it ignored `l3`'s later offers.

The first fix (`095f271`) let an earlier snapshot replace a later one that is still being fetched. The seed passed.

### The review of that fix

**It is safe.** The snapshot being fetched is only a plan. Any snapshot is committed state, and all checks run when it is taken:
the replica first applies what the snapshot shows of its own tail, and jumps only if it is still behind, so it discards only entries
that the snapshot covers or contradicts. A recovery ends by comparing its own log with the position that its source first reported,
whichever snapshot it took on the way.

**It was not enough.** The cause is wider than a restart: knowing that an entry is committed is not durable, and not shared at once.
So what one peer offered may be served by nobody until a quorum commits it again, and that quorum may need the replica that waits.
Reading the code for that pattern gave three more cases, and a script reproduced each.

| Case | What happened | Fix in `243a4e4` |
| --- | --- | --- |
| 1. The seed's | As above | The first fix stays |
| 2. An offer commits the replica's own tail, and its sender restarts | The recovery went on pulling from the position before that tail. It was offered only what it had, for good | Whenever an offer commits anything, the pull moves up |
| 3. The leader dies while a follower fetches its snapshot | The new leader knew less to be committed, and the follower asked for no other snapshot while it had one. **The topic stopped until the dead node returned**, with no restart and no bad disk | A follower goes on asking, every 0.3 s |
| 4. The log itself comes to hold the snapshot's position | The follower still reported gaps. By our reading, that would keep a voter's removal from committing; the script shows only the report | Such a snapshot is dropped |

`StaleSnapshotTest` has the first three, on three real replicas, and `ReplicaRulesTest` the fourth.

We had suspected that an offer should name its sender's incarnation, and that it should not reset the timeout in `Adoption`.

| Design | Cases that still hang or report gaps |
| --- | --- |
| Before any fix | 1, 2, 3, 4 |
| Offers do not reset the timeout | 1, 3, 4. The new attempt inherits the snapshot |
| The same, and a failed attempt drops its snapshot | 3, 4. It would also restart every transfer of over 2 s |
| Offers name an incarnation | Not built. Nobody restarts in case 3, and it changes a message between releases |
| An earlier offer replaces a later one | 2, 3, 4 |
| The same, with the three fixes above | None |

### Why the seeds had missed them

The simulator aims faults at rare kinds of message, but all messages between log replicas travel in one envelope, and it counted them
as one kind. So after the first fifty it aimed at none of them. It now looks inside. And every run started all nodes before it asked for
progress, which hides case 3. `ChaosTest` now requires two sound replicas to get on without the third, shortens the tail so that more
replicas need a snapshot, and strikes within 2 ms of an offer.

| Code | `ChaosTest` as of `de45f10`, seeds 7000000 to 7005999 |
| --- | --: |
| Before any fix | 6 failed |
| The first fix | 2 failed |
| All fixes | 0 failed |

Those rates are too low for the 150 seeds of a build, so the scripts are the guard.

After these changes `sim/plant-bugs 500` still caught all 18 bugs. No new seed failed: `sim/simulate 7000000 20000`, then
`sim/simulate 7020000 30000` at `0f5717b`, and 30,000 of `ChaosTest` from 7100000 at `de45f10`. At `c95762a`, after the
work on [full disks](full-log-disks.md), 4,000 more from 7063000 passed, and 3,000 of `ChaosTest` from 7300000.

### Left open then

While a voter's removal was uncommitted, only replicas without gaps counted toward a commit, and the leaving voter was not asked for
entries. A follower that then found damage could stop the topic. [Demotion](log-quorum.md#two-older-stalls) ended that, and the wait
for a dead node described under "The price".
