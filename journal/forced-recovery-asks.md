# A forced recovery asks instead of guessing

## The problem

After a forced recovery each region goes on from its newest manifest. If the surviving log's checkpoint is another one, its unflushed
entries may or may not belong on top of that manifest. They do if the log merely missed a flush. They do not if other disks served
meanwhile, because two histories use the same epochs and sequences.

0.6.0 inferred the answer from each manifest's origin, in `HighWaterMark.fits` and again in `Graft`. Each fix of one case opened another.
Four stayed open, each shown on real processes: [two](bugs/forced_recovery_takes_lower_epochs_manifest.md)
[that](bugs/forced_recovery_before_finalize_takes_other_manifest.md) undid a flushed write,
[one](bugs/salvage_after_restore_replays_over_delete.md) that brought back a purged series, and
[one](bugs/salvage_drops_writes_after_damaged_checkpoint.md) that dropped 20 of 20 sound writes. In the last two the disks look alike and
the right answers are opposite, so no rule could have mended both. The operator knows whether other disks have served.

## The decision

A region replays unasked only if it goes on from its own checkpoint. Otherwise, if it has unflushed entries, the topic's leader stores a
question and serves nothing until `skerry unflushed` has stored an answer: replay or discard. The same command exports the unflushed points
of any stopped log directory as JSON lines.

- **The whole topic waits,** not only the region. It already waits at that point for its baseline, so no storage node, gateway or controller
  needed a new state. The price is that sound regions wait too, while an operator is at the keyboard anyway.
- **An answer repeats its question,** so it cannot apply to other disks that were put in meanwhile.
- **The controller's own entries are discarded unasked** when they are in doubt. They hold no points and cannot be imported, and losing them is
  what losing the disks would have cost.
- **One replay is refused.** If the store lost the manifest of a finished delete, and the log's checkpoint lacks that delete, a replay brings
  points back even in one history. The operator's knowledge does not help there.
- **A later manifest of the same version counts too.** The old rule looked only at versions, and kept the log's checkpoint in that case.

## Options that were not built

| Option | Why not |
| --- | --- |
| Go on at once, and keep doubtful entries in the store for a later import | Reads would be short without a sign, and an import after new writes undoes them. A replay has to come first |
| The leader uploads the entries, and the export reads the store | Points would lie in the store where no purge looks. It would not reach a disk that was left out or set aside, which the export of a directory does for the same code |
| A random generation id in every message, disk and manifest | It tells forced histories apart, which terms already do. An unnoticed rollback keeps its id, and that is the hard case |
| Delete the salvage, and export what lies behind damage | About 230 lines less. But one bad byte would then turn every later write into an import, which ignores deletes |
| Keep `fits` for the cases that it gets right, and ask in the rest | It is the rules that cost. A harmless question costs one command |

## Cost

Harmless cases ask too: a survivor that missed the last checkpoint, a flush that was uploaded as the disks died, a salvage past a flush, and
old disks whose entries are all in the newest manifest. A leader of 0.6.0 still guesses, so manifests keep their origins.

It did not make the code smaller. About 330 lines of rules went, and the question, the command and the export added about 800.
An export of 11.25M points from a journal of 44 MB took 3.0 s in one run on a shared machine, and gave 214 MiB.

**A wrong guess.** The first export was a plain scan of the entries. An independent test showed that its import counted an HA pair twice, and joined
two spellings of a name. It now keeps the replica label, and names series as the region's newest manifest does.

## Tests

`BaselineTest` has eight manifests that must ask, and `RunbookTest` takes one history's writes through the export and an import. The four scripts
held with and without their controls once they answered the question. In the simulator an operator replays or discards at random.

## What a forced recovery still loses or repeats

These follow damage on top of a lost quorum. [A later fix](bugs/forced_recovery_loses_sound_neighbours.md) removed the first two.

- A damaged batch is lost whole. A damaged last batch looks like a torn write, so nothing reports it.
- Only the entries behind one voter's damage are joined to the log. Another's can be exported before the start.
- If the damage takes a claim, the earlier leader's entries behind it may have been fenced, and are dropped.
- If the store lost a manifest, the one before has older resend marks, so a batch that was logged twice can be applied again.

## Two cases that cannot be mended

**An idle topic on old disks.** Its old disks equal its latest, so it is right to serve, and
[to stop it would stop healthy topics](bugs/idle_topic_on_other_log_nodes.md). If its disks are then swapped again it is blocked, as before.
What changed is that its writes can be exported from the directories that took them, and the complaint says so. A mark in the store at each
start would expose a copy of a stopped node, but no live snapshot, and was not built.

**Two cloned voters.** [Neither side can tell](bugs/known_two_cloned_voters.md) them from faults that it must survive, so only the one who starts
the copy can be asked. The question is when.

| Ask when a log node starts | Verdict |
| --- | --- |
| At a new address, while the last is silent | That is every pod that is rescheduled, and every cluster that gets new addresses after a power cut. Both must come back unaided |
| As the second such voter of a topic | The power cut again |
| From a copied directory, at a new address | Built first. It refused a staging copy of a whole stopped cluster, which the manual allows, and `up` needed an exception |
| From a copied directory, while the last address neither accepts nor refuses a connection | Chosen. Someone made that copy, so someone is there to answer |

A directory notes when its lock file was created, and a copy of its files has another time. Inode numbers were passed over because some sandboxes and network
file systems renumber them, and the time of the last change because Kubernetes changes the owner of a volume's files as it mounts it. Either would stop a pod.

The check errs toward starting. A snapshot of a whole volume keeps the times, and so does `cp -a` where the file system has no time of creation. A
firewall that rejects looks like a stopped process. In those cases, and if the operator's word is wrong, the topic stops once the two sides meet, and the
originals' writes can be exported.

## The rules in 0.9.0

These add to [the manual](../docs/runbook.md).

### What else a forced recovery can lose

An entry is kept if any survivor has a sound copy. The log nodes report each damaged file, but cannot name a lost entry that was its region's last.

| If | Then this is lost too |
| --- | --- |
| Every replica lacks an entry | That entry, which the region's leader logs. If it was the first to name some series, and the entry that repeats them is lost too, also those series' later unflushed rows |
| The store has lost both copies of a region's table | The unflushed rows of the series in it. The plan names the objects |
| On every survivor, the checksums both before and behind a request's entries are damaged | The entries that its storage node sent with them |
| The unflushed entries are 0.7.0's, as they can be after a [stopped upgrade](../docs/upgrading.md#from-an-earlier-release) until its finalize | All entries that were synced with the damaged bytes, or that a damaged header describes. If a new leader's claim and an earlier entry are lost, the old leader's entries between them |
| The store has lost the manifest of a finished delete | What the region flushed since the manifest before. A batch that was resent then may apply again |

### Exports of unflushed writes

`--replay --discard --regions 3` discards the writes of region 3, and replays all others.

`skerry unflushed --export` reads the unflushed points in any stopped log node's directory, and does not change it. It exits with 1 if the disk lacks some entries, which another node's may have.
It needs the region's [table](../docs/storage.md#the-table-of-series) as it then was, which a forced recovery keeps until the region's next purge. Any delete brings a purge within an hour, so export before you delete.

A disk that turns up after a recovery does no harm. Its node copies the old log to files such as `data/aside-0-12-3400.index-7`, and rejoins. Export them with `--aside aside-0-12-3400`.
They escape retention, so `skerry status` lists them until you or a purge delete them.

### What the command does

[`force-recovery`](../docs/runbook.md#force-a-recovery) makes the survivors the only voters. It stores a *baseline*, with each region's newest manifest and an epoch far above any in the store, and the regions go on from there.
The topic serves only once it has two voters, so an acknowledgement still means two copies. A restored cluster starts in the same way.

### Histories

After a forced recovery or an unseen rollback, the same positions hold other entries. Raft terms tell such *histories* apart.
A forced recovery raises the term by 2^32, and the first term after a start with no leader is up to 4,096 higher, at random.
Two histories look like one if they draw the same term. A log that is over 64 terms behind counts as another history, unless all its entries are flushed.

Where voters' logs conflict, the one with the most entries goes on. Each other node copies its files to `aside-…`, and fetches the topic afresh.
If such a log is further in any region, the voters wait for `force-recovery` instead.

A forced log that cannot tell which history a manifest belongs to [asks the operator](../docs/runbook.md#if-a-topic-asks).
