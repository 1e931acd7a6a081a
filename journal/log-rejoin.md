# Rejoining without a dead peer, unreadable sectors, and topics that stand alone

## The problem

[Every start was a recovery](log-recovery.md) that needed both peers. In a stress test of 0.8.0, two log nodes died together and one came back after 10 s with a sound disk.
All 180 shuffled writes in 46 s failed, though two sound replicas ran. `status` pointed to a forced recovery, where an empty directory would have lost nothing.
Four more scripts had the same root: a node distrusted its disk at every start, and so needed every other voter, the room to copy their logs, and the other topics.

[An earlier note](bugs/known_log_restart_soon_after_death.md) had proved that the restarted node must wait: the run with a good disk and the run with an old one look the same.
That proof looked only at disks, the store and the peers. The machine's memory tells the two runs apart.

## A marker in memory

A node keeps the number of its journal's last durable batch in a mapped page of `/dev/shm`, and stores it before any peer hears of that batch. A start that finds its journal at that batch has forgotten nothing, and goes on as in plain Raft.
To the peers that is a pause, which the protocol already survives. Votes are not stored, so it abstains in its stored term.

The plan had a boot id and a position. Writing out the argument showed that three more things are needed.

| Also needed | The run that breaks without it | Test |
| --- | --- | --- |
| The marker is of the node's previous incarnation | The node runs on another machine, and comes back. Its old disk and old marker agree | `RejoinTest` |
| Its process has ended, which a lock shows | A paused process and its twin both vote. A full recovery fences the first on every peer, and a rejoin does not | `SharedMemoryMarkerTest` |
| That process trusted the topic's log | It starts on an old disk, waits, and crashes. Its own marker then vouches for that disk | The planted bug `second-crash-proves-old-disk` |

The boot id was not needed: the marker is kept only on a `tmpfs`. Batch numbers begin at a random value at each start, so no other disk can reach the marker's by chance.

These were argued, and not built:

| Option | Why not |
| --- | --- |
| A marker written only at a clean stop | A crash is the case that matters. Kept in the directory it would outlive a reboot, but the journal would first have to stop for good |
| A marker updated every tick | A disk that goes back by less than a tick would pass, without what was acknowledged meanwhile |
| A setting that says that disks are never restored | One wrong setting would lose writes, long after it was made |
| `/run` | Only root can write there, and a pod does not keep it when its container restarts |

| One run each, on a busy machine | 0.8.0 | Now |
| --- | --- | --- |
| `log_restart_at_the_moment_of_a_death`: from the restart to a write, with the JVM's start | Until the dead node is back | 3 s |
| The same with the dead node already demoted | | 3 s |

It costs one encoding of a few dozen bytes for each sync, and no system call.

## An operator's word

A loss of power takes the marker too. `skerry lost-disk` then does what starting the dead id on an empty directory did, with no machine to start it on: the recovery counts that witness as blank, so a second blank disk still stops the topic.

It fences the node's last incarnation with a successor that never runs, and stores an empty object under that successor's number. So a process that was only paused ends, and the statement lapses by itself when the node next starts.
A flag on the node would have had to be cleared, and one that was left set would have excused the node's *next* disk. The gateway stores it, since the controller's topic may be the one that waits.
Only a replica that has waited a second lists the statements, so elections and failovers read no more than before.

The lost disk is refused at a start. That is not needed for safety, since it would recover as any old disk does. It keeps the statement true, and leaves the disk as it is for an export.

## An unreadable sector

[Two fixes had lost points](bugs/unreadable_sector_stops_log.md). Both guessed that an error would last. This one does not ask whether it will, but whether anything would be lost if it did.

A load reads an unreadable page as zeros. The node then answers nobody, changes no file and keeps loading again, until each topic has demoted it, or has whole logs on its other voters of which one holds every entry as far as its own reached.
It knows how far that was if the topic has an entry behind the last bad page, since an entry replaces whatever came at or after it. Then the usual repair of damage runs.
Two nodes with errors wait for each other, so an error on every disk deletes nothing. The file of floors is replaced, and a segment with a bad page is never reused.

| Option | Verdict |
| --- | --- |
| Take a page for damage once it has failed for some seconds | Planted as `read-error-is-damage`, with a second's patience. Beside an old disk and a lagging one the simulator fails in its 20th run |
| Give it up only once demoted | Safe, but after a loss of power the peers wait for this node, and so never demote it |
| Also when a peer's log reaches as far | It lost a write. A peer on an empty disk reaches as far once it has a snapshot, and has yet to fetch the entries from this very node |
| **Also when a peer has every entry that far on its disk** | Chosen. A peer of 0.8.0 does not say so, and then the node waits to be demoted |
| Take the peers' log up to the hole, and keep the own entries behind it | It would end the wait below. The node would have to withhold its answers across restarts. Not built |

**What is left.** If all three machines restart, and the disk with the bad sector is ahead of both others or has the sector at its end, the topic waits. Those entries may be uncommitted, or committed with a peer that is now on an old disk.
The node says so, and an empty directory ends it. Errors that pass in the middle of a repair make it the topic's one bad disk: a first version of `ChaosTest` did not count it so, and in 3 of 4,000 seeds wiped a second disk meanwhile, which stopped the topic.
Counting it so also kept errors away from a disk that was bad already, which hid the loss above. `ChaosTest` now allows that order, and found it in 1 of 3,000 seeds.

## Room for a restart

With the marker, two full followers no longer need their leader's uncommitted append in order to vote. After a loss of power they still do, and [cannot drop it](bugs/full_followers_stop_restarted_topic.md).
So a node holds nine sixteenths of its reserve, and at most 64 MiB, with `fallocate` behind the end of an empty file. A start that finds under one reserve free gives that up. At first it did so under two, which [let new writes take the room](promise-check-of-0.9.0.md#what-failed).
Giving it up as soon as the disk runs low would hand it to whatever is filling the disk. Writing zeros would cost each new node 64 MiB of I/O, and hold nothing on a file system that compresses.
Several topics with large appends in flight can still need more.

## An idle topic's own proof

An idle topic's old disks equalled its latest, so topics judged each other's disks: three classes of 334 lines, and two messages. Each of its four fixes had stopped more sound topics.
Now the note of progress has the committed position, and a leader whose position is already noted logs an empty entry 0.3 s before the next note. The first note of a term is stored at once.

- It costs an idle topic one entry and one put every 10 s, as a busy one pays.
- A rollback that passes no note and no write is no longer seen through a busy neighbour. It loses nothing, but the topic goes on, and putting the other disks back is then a rollback too.
  `BRIEF_ROLLBACK` met that in 5 of 177 runs, each with a topic 0 whose regions had all been split away. It now forces a topic that splits have emptied, as it did new ones, and still allows no loss.
- **One such run in 3,000 still fails** (seed 151148 at 18e66a03). The rollback passed only a split's seal, and the storage nodes restarted, so nobody had seen it. The region's next leader removed the sealed manifest as uncommitted.
  Once the other disks were put back and forced, the log named that manifest, and the region could not open. That takes two swaps of all three disks, and is not mended.
  `put_back_disks_name_removed_manifest` shows it with a plain flush, on 0.8.0 too, where only a neighbour that was behind would have held the topic.
- One test then waited 30 s for a forced recovery to be noticed. A leader that the store holds up had read the members only once a minute, and now does so every 10 s.

## Zones

A topic with two replicas in one zone can acknowledge a write there alone. In a test of 0.8.0 with two sites, `init` and `status` said nothing, and the loss of that site lost acknowledged writes.
Requiring an acknowledgement from each zone would stop writes whenever the link between them fails, and no two-site layout can outlive the loss of either. So the layout is refused, or named for as long as it lasts.

## Checks

The scenario `REJOIN` ends two of three nodes with writes that the third lacks, and starts one on its own disk, an old or empty one, a clone, beside read errors, or on an operator's word.
Its first version failed 2 of 441 runs by its own fault: the cut-off node had been the leader, so nothing was written, and the "old" image was the latest.

441 runs then passed, and 4,000 seeds of the log's `ChaosTest` with crashes beside old disks, lost disks and read errors.
The fault suite ends topic 0's leader and a follower together. In one run under load on a busy machine, every promise was kept:

| The follower | Longest pause of writes, with its start |
| --- | --: |
| Had only crashed | 2.0 s |
| Had lost its marker, and an operator at once gave up the leader's disk | 4.7 s |
| Came back old, empty or without its marker | Until the leader was back |

| Planted bug | Caught in run |
| --- | --: |
| `old-disk-rejoins`, `silent-disk-is-lost`, `no-rejoin` | 1 |
| `second-crash-proves-old-disk` | 7 |
| `read-error-is-damage` | 20 |

## The rules in 0.9.0

These add to [the manual](../docs/log.md).

### Starts

| Event | What happens |
| --- | --- |
| A voter is silent or lags for 2 s, or its disk hangs for 3 s | It is [demoted](../docs/log.md#members) until it has caught up. After `--replace-log-after`, a spare node replaces one that is dead or keeps crashing |
| A replica is far behind | It takes a snapshot, and fetches the unflushed entries that it skipped |
| An entry fails its checksum | It is fetched from a peer, and its region is asked to flush |
| A node meets an unreadable sector as it starts | It changes no file and keeps trying, since the error may pass. It gives the sector up, and is mended, once each topic has demoted it or has a peer that holds every entry as far. Until it is ready it is then the one bad disk |
| A node cannot read its disk at all | It ends, and changes no file |

The marker counts only for the node's very next start, in the same `--dir`. Since 0.10.0, [starts that were cut short](bugs/failed_start_spends_marker.md) do not spend it. A node's scrub reads 4 MiB/s.

If all three of a topic's machines restart, and one has an unreadable sector in a journal that may reach further than the other two, the topic waits until the sector reads or the node starts on an empty directory.

`skerry lost-disk` needs a gateway and the store.

If you named the wrong node, keep its directory, and delete the object in the store that its refusal to start names.

### Rollbacks

- The object store has each topic's birth, its regions' manifests, and a note of its progress from every 10 s. An idle topic logs an empty entry for each note.
- Storage nodes and gateways are *witnesses* of the commits that they have seen, and a gateway keeps the latest in its directory. The replica waits a second for them, and a later answer still stops the topic.

A topic that is behind this proof serves nothing, logs nothing and keeps its members. So nothing is read short or deleted, and the latest disks can still be put back. Other topics go on.

These cases outside the [fault model](../docs/promises.md#fault-model) cannot be prevented. The writes can be [exported](../docs/runbook.md#export-a-log-directory) from the disks that took them.

- A rollback of all three disks goes unseen if it passed no flush and no note. That takes under 10 s, or longer if the store was away or the disks nearly full.
  If it passed a write, all its witnesses must have restarted too, and the gateways must have lost power or their directories.
  If it passed none, nothing is lost. But the topic then goes on from those disks, and the ones that you took out become the old ones: do not put them back, since they may name a manifest that has since been removed.
- Two voters that are started from copies make a second quorum, if the originals are cut off and still run. So a log node refuses a copied directory while its last address is silent, even if that accepts connections.
  Stop the original for certain, and then give `--original-is-stopped`. A snapshot of a whole volume is not recognised as a copy.
