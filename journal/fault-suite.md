# The fault suite on real processes

## Problem

Last-write-wins hides most faults from a test that writes and then reads: a doubled write looks like
one, and a revived write looks like the original. The check also had to be independent, so it was
written from the promises and the public interface alone, before the cluster first ran.

## What the clients write

A general linearizability search was considered and not built. With one serial writer for each set of
series the order of acknowledged writes is known, and every rule becomes a few operations on bit sets,
so all reads can be checked, not a sample. Each batch has two new points, to show tearing, and one
overwrite, to show revival. A writer picks a gateway at random for each request, since a resend by one
gateway overtaking a write through another is the reorder that the design fears.

## The scenarios and the rules

Eight writers send numbered requests, with new points and overwrites, and never resend. Half of them hang up early.
Twenty-four readers ask leaders, followers and PromQL. Beside them `skerry bench` writes 200,000 points/s of line protocol with three moves a second,
and 20,000 samples/s of remote write, whose keys gateways number.

| Scenario | Fault | Longest pause |
| --- | --- | --- |
| `moves`, `splits`, `terminate-*` | Moves, splits, SIGTERM | 10 s, and no error |
| `move-freeze-leader` | The old leader stops for 15 s mid-move | 2 s |
| `move-*`, `split-*` | Other nodes die or stop mid-move or mid-split | 10 s |
| `{kill,freeze,wipe,roll-back,corrupt}-ROLE` | `kill -9`, SIGSTOP; an empty, old or damaged directory | 10 s, on the gateways that are not frozen |
| `dead-log-and-*` | One log node is dead, and another restarts on any disk | 5 s, its start included |
| `isolate-*`, `mute-*`, `deafen-*`, `cut-from-*`, `minority-*` | Partitions, one-way too | 10 s, on the gateways that are not cut off |
| `link-*` | One link between any two roles is cut for 12 s, in each direction and in both | 10 s |
| `twin-*`, `wrong-flags`, `wrong-clock-*` | A second process under one id; a short `--retention`; a clock ten years ahead | 10 s |
| `power-loss-*` | Unsynced writes are dropped | 10 s for one node |
| `lone-copy*`, `kill-all-log`, `kill-everything` | A quorum is lost | |
| `stall-*` | Writes are held up past their 504, and then delivered | |
| `stutter-*`, `lossy-*` | A storage node or log leader is stopped for nine tenths of each 0.7 s, or loses 10% of its packets. It alone must be set aside, within 10 s | 10 s, for reads too, and no error |
| `deep-*` | A third of the storage nodes, a log leader, or both with the active controller | The same |
| `fill-memory` | The store vanishes under a flood | No 504 |
| `storm` | 30 s of overlapping faults | |
| `delete-FAULT`, `split-FAULT` | Eight of the above, amid deletes and splits | As above |
| `restore-from-store` | At the end, a new cluster is made from the store alone | |

| Promise | Rule |
| --- | --- |
| P1 | Every acknowledged write is in the last read, once, with its value |
| P1 | In the main suite, after each scenario, each scrape that either replica of an HA pair had acknowledged shows once |
| P1, P2 | An overwritten value never comes back |
| P2, P6 | What any read has shown, every later leader read shows |
| P3 | A leader read has every write acknowledged before it began. A batch shows whole. A follower skips nothing |
| P4 | Nothing of a 503 ever shows, and every answer comes within 30 s, less the time for which its gateway was frozen |
| P5 | No writer pauses for longer than the scenario allows |
| P5, P6 | No read fails between scenarios, or in one that allows writers no error, except beside a bad neighbour, a slow machine or a missing store |
| P6 | A write never lands after one that was sent after its 504, or 30 s after itself. A delete takes what came before it, and nothing else |
| P7 | Everything reads back after each twin, flag and clock, and after the restore |
| P8 | Beside a bad neighbour no write fails, and no client's writes or reads pause for 10 s |

`HistoryCheckerTest` and `BenchTest` show that the rules can fail. The suite cannot aim at a window of
milliseconds or tear a write: that is left to the simulator.

## Partitions on one machine

| Option | Verdict |
| --- | --- |
| A proxy between nodes | Not built. It needs every node to advertise another address, and ends TCP where a partition would leave it hanging |
| A namespace for each node | Not built. Nodes would listen beyond loopback, so it would not be the cluster that `up` starts |
| Firewall rules by port | Not built. A node's outgoing connections have ports that nobody knows in advance |
| A group id for each node, in one private namespace | Built. Each node sets its bit in the mark of any connection that it sends on, so one rule drops what A sends to B |

## Where the first version was too kind

It passed at once, which said more about it than about the cluster.

- **Faults lasted 4 s and the limit on pauses was 10 s**, so that limit could not fail. One line of the
  output gave it away: with a storage node cut off from the log, the pause was 4.4 s, the whole
  fault. Faults now last until writes resume. That scenario then failed with a pause of 11.9 s: a
  node that still reached the controller was never failed over. Storage nodes now report a silent log,
  and the pause was 5.9 s.
- **No recorded write ever got a 504**, because no outage outlasted the gateway's patience. `lone-copy`
  now lasts 31 s, and half the writers hang up after 600 ms.
- **Nothing filled the memory**, so refusals came only from gateways that were starting. Hence `fill-memory`.
- **Exports were too short to be cut off half way.** Hence the archive.

One test was wrong. `DurableIngestTest` demanded that none of its moves fail, and one got the
documented 409 because the balancer was moving that region. It now turns the balancer off and keeps
the demand. The fault suite leaves the balancer on.

## Can it fail?

Patches from `sim/bugs` were applied to a scratch copy, one at a time, and the scenarios that ought to
matter were run once.

| Planted bug | On real processes |
| --- | --- |
| `no-fence` | Caught: 13,830 points missing |
| `old-file-wins` | Caught: stale values in both the bulk load and the history |
| `refuse-after-sending` | Caught: 403,570 refused points present |
| `read-before-replay` | Caught: 13 stale reads |
| `no-fsync` | Caught: after power loss a log node never became ready |
| `vote-on-empty-disk` | Missed by `lone-copy`, where the patched replica still waits for both peers. Caught by `lone-copy-restart`, added for it: a log node exited by itself |
| A leader that never asks the log before a read | Caught: 64 stale reads |
| `no-read-confirmation` (asks, but ignores the epoch) | Missed, twice |
| `no-resend-mark` | Missed, three times |
| `trim-one-too-far`, `ack-before-fsync`, `no-directory-sync` | Missed |

Two of the misses led to changes on wrong guesses. For `no-read-confirmation` the guess was that reads
of all regions never complete behind a partition, so single-region reads were added. That was a real
gap, but this patch still waits for the log. For `no-resend-mark` the guess was that the next write
covered the revived value within milliseconds, so each request now also overwrites a point of its
predecessor, which leaves lasting evidence. But that patch removes only the check made when an entry is
applied, and most resends are probably stopped earlier. Both changes stayed. The misses are windows of
milliseconds, or forgiven by ext4, which is why the simulator is needed as well.

The rule on pauses was wrong once too. On two busy cores acknowledgements took 0.6 to 1.3 s, so a writer
that hangs up after 600 ms went 11 s without one while the patient writers were served throughout. Leaving
impatient writers out of the rule would have left their regions unwatched. Instead the rule and its limits
stay, and such a writer waits for its answer after eight hang-ups in a row.

## A false alarm

On two overloaded cores the suite reported a pause of 11 s during moves. The history showed that the
four patient writers had all 163 of their requests acknowledged, within 1.3 s each. The impatient ones
had kept hanging up at 600 ms, and such a streak counted as one pause. Commit 3f45f34 changed how
they hang up, and left the rule and its limits alone.

## The balancer in the ingest test

`DurableIngestTest` turned the balancer off (5a70f98), because its moves rightly made one of the test's own fail
with 409. A later review found no assertion weakened, and the count of moves had only ever been the test's own.
What the test lost is the balancer's moves racing with its kills. The fault suite has those, with the balancer on.

## Full log disks

The promises tolerate a full log disk, but the suite never filled one, and `FullLogDiskTest` filled its
disks with one writer. That test once got a 504 where a 503 was due. `--full-disks` was written to check the
fix (75f5166, fcb7d3a) from outside. Three choices mattered.

- **Requests of one line.** A request is refused if any of its regions is closed, so a wide one says nothing about
  the others. In the first run the bulk writers and the recorder saw nothing wrong in any scenario.
  Every failure came from the single lines.
- **Room returns only after every answer.** A write that is wrongly let in waits 22 s before its 504. Had the
  store come back sooner it would have got 204. Waiting for the answers costs 4 s when all is well.
- **Two ways to fill.** With the store away regions hardly move and log nodes cannot start, and the room left is
  known only roughly. So in `crowded` a file takes so much that even an empty log is short of room, and any 204 is wrong.

The disks are mounted in the namespace of an idle process. Mounted by the node itself, as in `FullLogDiskTest`,
a disk would vanish with a kill, which tests a wipe instead.

| Scenario | 0130221, before the fix | 61af3ac and 3f5bead, with it |
| --- | --- | --- |
| `filled` | 25 writes in doubt, and 1 MiB left of a reserve of 4 | Passed, with 7.5 MiB left |
| `filled-freeze-log` | 4 in doubt | Passed |
| `filled-kill-storage` | Passed | 20 in doubt |
| `filled-freeze-storage` | 34 in doubt | 23 in doubt |
| `crowded` and its faults | 45 to 334 let in, in all five that ran | 45 to 86 let in, in all six |
| `filled-kill-all-log` | The disks reached 0 bytes, and writes never resumed | Passed |
| `overrun` | Not run | The disks reached 0 bytes, and writes never resumed |

Each is one run. None lost or doubled a point, or showed a refused one, as far as it could be read back.

The same `crowded` scenarios passed without moves, which pointed at the cause: a gateway forgot that a region was
closed when its leader changed. 0f5717b fixed that. `overrun` was added because of the old commit's dead end, to
see whether the fix had removed it or only made it harder to reach. It was only harder to reach.

Killing one of two gateways passed three times, while `crowded-kill-everything` let in 84 to 115 writes. The writers
had presumably all gone to the other gateway. With both killed, 82 and 41 were let in.
91ffca7 fixed that. `overrun-kill-log` then found a log node that wrote its disk to the last byte as it restarted,
and never became ready. 17293d4 had just fixed such a case, and with it the scenario passed ten times out of ten.

One wait was wrong. `filling-freeze-log` waited for two nearly full disks, and once timed out amid correct refusals: a frozen
node keeps its room, and one short disk among the other two is then enough. That run did not print its free space, but
later ones showed such states, as 7,752 and 9,028 KiB with 11,860 on the frozen node. The wait now counts a node that is
down as short of room. What writers may be told is unchanged.

Two scenarios run in `mvn verify`. They passed 36 times out of 36 on two cores of a busy machine, in 66 to 125 s.

## Exports through a merge

Since f996d37 a leader keeps the files that its exports read, but `export-merge` still allowed a broken export.
It was also wrong: it waited for one of those files to be deleted, and timed out in its second round although
every region had merged about ten times. It now waits for the merges themselves and for twice the deletion delay
and more, requires three whole exports, and then requires that the files go. With the keeping of files patched out, all
three exports broke and it failed. The old rule lives on in `export-merge-elsewhere`, for followers.

## A node that exited by itself

One run failed because a frozen controller woke early and stopped cleanly. The shell that had started the suite in
the background had ended at that moment, and the kernel sends SIGHUP and SIGCONT to a stopped process whose group
is orphaned. A script with one stopped and one running child showed the same. The seed passed when its shell waited.

## The runs before 0.3.0

All on d1556db, with seeds that had not been used. The points are those of the bulk load that were read back.

| Options | Scenarios | Points | Result |
| --- | --: | --: | --- |
| `--seed 9101` | 46 | 49.3M | Passed |
| `--full-disks --seed 9105` | 22 | 1.6M | Passed |
| `--files --seed 9103`, after a full stop from 0.1.0 | 13 | 1.6M | Passed |
| `--seed 9102`, after a full stop from 0.1.0: moves, and faults of log nodes and of everything | 15 | 9.5M | Passed |

A first try of the last row failed, because its `--only` also matched `upgrade-log`. That is a rolling upgrade, which
the changelog rules out, and the new node refused its old peers as it should.

## The check before 0.4.0

The write path was new, and P7 and P8 had no rule at all. Added were stalls past the 504, twins, wrong flags and
clocks, deletes and splits amid seven older faults, a restore from the store alone, and `--neighbours`.

### What it found

**A hot region stopped every reader.** In `hot-region-move` a flood fills one region on a store that takes 256 KiB/s.
A full region then left new entries in the log, and its reads waited for them. That looked local, but a query that does not
pin every partition label reads all regions: all eight clients' reads stopped for 19 s, in both of two runs. A unit test
had required such a region to stay readable, and had been changed to require the opposite. 5ab7aa3 closed the region
instead. The reads then stopped for 33 s, and a writer of another region was refused: the move had claimed
with 621 entries still to replay, on a node that then had no room.

**A write can land after its 504.** The first rule said that it cannot, as the deadlines were meant. Of 200 points
that were sent into a stall of 25 s and answered 504, none landed when the storage nodes were frozen, 200 when the log
nodes were, and 143 when the two were cut apart. Only the leader checks a deadline. What is promised is less:
that such a write never overwrites a later one. The scenarios now send a correction through the other gateway as the stall ends.

**The limit of 5 s in `dead-log-*` includes a JVM's start.** At a load of 88 on 32 cores one pause was 6.4 s, of which the start took 3.9.
At a load of 30 the three took 1.3 to 1.6 s. The limit stayed.

### Can the new rules fail?

| Planted bug | One run on real processes |
| --- | --- |
| `expiry-by-own-clock` | Caught by `wrong-clock-storage`: 4.8M points missing |
| `no-deadline` | Missed at first: the late writes landed before any read could find them absent. Caught once a write was sent into the stall on purpose: 147 points landed |
| `delete-answered-early` | Missed, in 7 deletes |

### Where the check was wrong

- `wrong-clock-*` first set retention to 3 hours, and 87,140 points went missing. They were the load's late data, which is 3 hours old.
- A pause of 25 s was charged to the scenario before a stall, because a request in flight belonged to both. Requests now end between scenarios.

### Tests that had been changed after they failed

| Test | As strict as before? |
| --- | --- |
| `MemoryTest`, the hot region | No: see above. Two cases are as they were again, and the third only adds traffic for a rate to be measured |
| `TopicKeeperTest` | No: the leaders began gathered, so doing nothing passed. They now begin spread, and must come to rest |
| `WriteBufferTest`, allocation | No: the look-up of keys had moved out of the measured loop. It is back, under the same limit |
| The simulator's `POISONED_REGION` | It bounded deaths, but did not require that other regions go on, or that any node die. Both are now required |
| `PinnedLogTest` | It failed, because it padded rows with a label, which the log now holds once. It pads with a field |
| `BalanceTest`, now `ChurnTest` | The limit on imbalance stays, and one on moves is new. That on topics a node went with regrouping |
| `RollingUpgradeTest`, for `RollingRestartTest` | It requires more, but its small size has half the load and 16 connections |
| `GatewayNodeTest`, `ReplayTest`, `ResendTest`, `ReplicaRulesTest`, `StaleSnapshotTest`, `FidelityTest`, `MemoryTest`'s credit | Yes |

### The runs on e5b7f75

One run each, side by side on 32 cores at a load of 40 to 60. `.ci/run` passed its 1,434 tests beside the first, in 9 min 57 s.

| Options | Scenarios | Points | Result |
| --- | --: | --: | --- |
| `--seed 4201` | 77, and the restore | 153.2M | No wrong answer and no pause over a limit, but 46 refusals outside any scenario |
| `--neighbours --seed 4103` | 7 | 1.8M | **P8 broken** in 2 of 24,231 tests |
| `--files --seed 4202` | 12 | 2.6M | Passed |
| `--full-disks --seed 4202` | 22 | 1.8M | Passed |
| `--spares --seed 4202` | 2 | 16.2M | Passed |

The 46 refusals were the check's mistake. A gateway that wakes from a freeze refuses writes for about a second, and
the scenario had ended once the other gateway served everyone. A scenario now lasts until each gateway takes a write.
The gateways' scenarios, `moves` and `storm` then passed two rounds with the same seed; the other 69 were not run again.

**Still open.** In `hot-region` the flooded region closed, two light writers that share it each got one 503, and all leader
reads paused for 6 s. In `hot-region-kill-leader` they paused for 16 s, which no rule limits. `hot-region-move` passed.
In `greedy-queries` the others went on, but none of the 242 greedy queries was served.

A cluster of 0.3.0 was killed with 15 MB of unflushed writes. Its 4.5M points read back on this build, again after a
crash with both formats in the log, and again after a split. The commands in that release's README worked unchanged.

The simulator's slow backup now speeds up after a minute, because one seed ran for ever. No assertion changed, but the
case that it avoids is real: a backup that copies more slowly than the cluster flushes takes longer at each attempt.

### The last run, on 205f8fb9

The log, storage and gateway had changed again, so all 77 scenarios and the restore ran once more, shared among four
clusters with seeds 4301 to 4304. All four passed, and 179.2M points read back. The other modes were not run again.

## The check before 0.5.0

New since 0.4.0 were batches to the log, numbered keys, regrouped replays, slow nodes, the order of changes, and the wiping of
disks. The suite gained remote write beside its line protocol, `stutter-*` and `lossy-*`, `--deep-log`, and mixes of releases: each role
upgraded alone and rolled back, and crashes that leave one release the other's unflushed log, with deletes, purges and backups in each mix.
This was the first time that real 0.4.0 nodes met later ones. Delay on a link and a slow disk are only in the simulator.

### What it found

| Found by | Fault | Cause |
| --- | --- | --- |
| `deep-freeze-zone`, on its first run | Leader reads stopped for 11.6 s | The zone had the active controller. The next one gave all 460 orphaned regions to the first storage node that joined it, 170 ms ahead of the rest. It now waits for the live ones, for a second at most. With 32 regions that had never shown |
| `--neighbours` | Light writers got 503 after a hot region moved, in two of five runs | [One large flush](hot-regions.md#the-next-leaders-one-large-flush). Rarer now, and not ruled out |
| Seed 7133036, of `LATENT_DAMAGE` | An acknowledged entry was lost on all three replicas | The scrub skips a regrouped segment once it is closed, since the image has its last entries too. But a start took them from the image only if that had no slots at all, and after a kept segment it has some |
| Seed 7111580, of `BRIEF_ROLLBACK` | A rolled-back topic confirmed an old epoch | [The former leader did not testify to its successor](rollback-witnesses.md#what-is-left) |
| Seed 7132989, of `CHAOS` | A controller crashed | It listed a split's children before it had read the layout |

Seeds fail as named only on the commits of that hour, since each new scenario or message shifts them. Each fault has a test that failed before.
Reading the new code for windows found none by itself. It was the new load and scenarios, and new seeds, that did.

### Where the check was wrong

- Seven of the first 6,000 seeds failed through the simulator. A slow disk's queue outlasted its fault by a minute, and two scenarios that slow
  nodes at random also required that none be set aside (23d3a52). One planted bug had counted as caught by that false alarm, and was run again.
- Running all 2,000 seeds for each of over a hundred planted bugs would take about 80 core-hours. A bug's run now ends at its first failure.
- After the version changed, `target/lib` held the jars of both versions, and 11,000 seeds ran on either. They count as no evidence for a commit.
- The query of `greedy-queries` can never be served, since it drops the metric names and so gives equal label sets. It still costs what it did, and was left as it is.

### Backups that are slower than the flushes

At `backUpSlowly`'s old pace seed 776 ended after 433 simulated seconds, which took 203 s of CPU. One seed among 6,000 others was still copying
files under its hold when it was stopped, after about 20 minutes. A backup's attempts and regions are bounded, so it should end, but we did not see it.
Our guess is that each region has more files by the time its turn comes. The simulator's slow spell has since been cut to a minute again, as in 0.4.0.

### The runs before the last

One run each, on a quiet machine of eight cores. Repeats of the two hot-region scenarios are in [their own entry](hot-regions.md).

| Commit | Run | Result |
| --- | --- | --- |
| eaa782d | Default (77 scenarios), `--files`, `--full-disks`, `--spares`, the upgrade from 0.4.0 | Passed |
| eaa782d | `--neighbours --seed 5103` | **P8 broken**: three 503s |
| Just after 23d3a52 | Default with the new scenarios (83), the slow ones alone, the upgrade with every mix | Passed |
| Just after 23d3a52 | `--deep-log --seed 5109` | **P8 broken**: reads paused for 11.6 s |
| 39bb1f7 | The same | Passed |
| 39bb1f7, with hot regions kept in pieces | `--neighbours`, two rounds on each of two machines | Passed |
| eaa782d to 39bb1f7 | About 22,000 seeds | 10 failed, as above |
| eaa782d | 104 planted bugs | All caught |
| 1605c59 | 39,300 seeds | None failed; one slow backup was stopped |

0.4.0's README and docs were followed with both releases' commands, on a directory that 0.4.0 wrote and was killed in. It opened with the same export
on the new build, again on 0.4.0 after more writes and a crash, and again on the new build. Backups of both releases shared one target, and each release restored from it.

### The last runs, on e480410

One run each, with seeds that had not been used. The points are those of the bulk loads that were read back.

| Options | Scenarios | Points | Result |
| --- | --: | --: | --- |
| Default without deletes and splits, `--seed 5901` | 62, and the restore | 135.3M | No promise broken, but **`lossy-log` failed** |
| The deletes and splits, `--seed 5903` | 21, and the restore | 78.0M | Passed |
| `--upgrade-from` 0.4.0, `--seed 5906` | 22, and the restore | 127.0M | Passed |
| The same by a full stop, `--seed 5911` | 1, and the restore | 1.4M | Passed |
| `--deep-log --seed 5907` | 7 | 24.0M | Passed |
| `--neighbours`, seeds 5902, 5904 and 5905 | 7 each | About 2M each | Passed |
| `--files --seed 5909` | 12 | | Passed |
| `--full-disks --seed 5908` | 22 | 1.8M | Passed |
| `--spares --seed 5910` | 2 | 17.0M | Passed |

In `lossy-log` the leader had not been set aside after 10 s. No write failed, and the longest pause was 0.7 s. In its two earlier runs that took 9.0 and 6.7 s. The limit
stayed, and loss is now [found sooner](slow-nodes.md#loss-on-a-busy-connection). Histograms of the storage nodes' heaps, under the default load, showed translations of
gateways' numbers on all four, and batches in flight for nodes that write to two topics.

Of 103 planted bugs, 102 were caught within seeds 0 to 1,999. `undo-writes-nothing` was missed there, and caught by seed 4,103. Of 50,400 new seeds, three failed.

| Seed | What happened | Verdict |
| --- | --- | --- |
| 9034373 | Moves to one storage node hung for good | A real fault. A split ended a topic while each log node owed that node a page of it. Log nodes ignored the read and its probes, so the node never asked them for any page again. Fixed in 24d348d |
| 9025806 | With the store down, the only region passed 40% of its buffer, and its sender got 503 | Allowed by P4, and not by the scenario, which is older than that level. See below |
| 9000846 | A topic was founded just before all log disks went back, and then took its first writes. Putting the later disks back was a second rollback, and the topic rightly waited for an operator | The scenario expects too much. See below |

On 24d348d, the 13 scenarios with splits passed again (`--seed 5913`), and 56,000 further seeds ran. One failed. In 91094956 a machine with three storage
nodes and a log node got 300 ms of delay. They were set aside 9 to 16 s later, where the scenario allows 10, and meanwhile a write waited 1.7 s. That was
[a real fault](slow-nodes.md#a-slow-third-among-the-witnesses), since fixed. The other modes and the planted bugs were not run again.

A second look at the other two seeds agreed that the system kept its promises. In 9025806 the region held 41% of the buffer 0.15 s before the write that was refused. In 9000846 no writer had
heard of a commit in the new topic, so nothing could show its rollback. A larger buffer, or no splits before a rollback, would have changed every seed of those scenarios. Instead each
has an exception that holds only where the run shows its cause, and both seeds pass with it on the code on which they failed.

| Scenario | Only if | Then |
| --- | --- | --- |
| `PAUSE_IN_OUTAGE` | A storage node reports a region over 40% of its buffer while the store is down | Writes sent from a second before that report until the store returns may be refused |
| `ROLLED_BACK_LOG`, `BRIEF_ROLLBACK` | A topic that a split added, and that had no manifest, answered a client or changed members on the old disks, and the log is not ready on the later ones | The operator forces that topic alone. No acknowledged write may be lost, as before |

## The second check before 0.5.0

New since 04b67c2 were failovers that take writes before their manifests, inquiries in place of resends, the quicker verdict on a silent
machine, shared HA elections, deletes after a lost manifest, and limits that follow a flooded region. The checker wrote none of that.

### What it found

| Found by | Fault | Outcome |
| --- | --- | --- |
| Reading | A confirmed leader read waited for the manifest only while its node led. Deposed meanwhile, a node that had every entry answered from its older manifest, which may lack a finished delete | Fixed in f9e14be, with a test that failed before |
| Reading | An HA takeover's fill that is already on its way can land after a delete, with samples that were acknowledged before it | Not reproduced then. [Fixed later](ha-pairs.md#fills-and-deletes) |
| Seed 11037173 | One of a pair stored a new learner while the other restarted. The other then led with the old learner, which ignored it. Nothing makes a leader read the store because its learner is silent, in 0.4.0 either | [Fixed later](log-quorum.md#a-leader-that-never-heard-of-its-learners-successor). Allowed 120 s, the seed reaches three copies at 70 s, by the reading that each log node now makes every minute. More readings would load the store just when a zone is lost |
| Seeds 11043894, 11048160, 12075024 and 12088632, of `PAUSE_IN_OUTAGE` | A 503 while the store was down | Followers took the paused node's regions, and a buffer of 1 MiB passed 90%, with no region over 32%. P4 allows that, and the scenario does not. About one in a thousand of its seeds failed so, until [followers gave way](followers-in-an-outage.md). The promises had said that nothing fails over in an outage |

### Changed tests

- `PAUSE_IN_OUTAGE`'s exception for a region over 40% also excused the other regions' writes. It now covers only writes to a region that its node has limited (e96b5e7).
  With no exception at all, its 1,852 seeds from 780000 to 879999 passed on f9e14be, two that had failed earlier among them. So did 9025806.
- The second rollback's exception forces only a topic that a split added, that has no manifest, and that went on. It stays.
- `GatewayNodeTest`, `NettyLoopTest`, `MembersPruningTest`, `RestoredDeletesTest` and `ReplicasTest` follow intended changes, and `RemovalTest` is stricter. `MeteredStoreTest` went with
  the sharing of the upload limit, which had made the suite's slow store kinder.
- The new `greedy-served-queries` had its query and step made cheaper until it could be served. `greedy-queries` is as it was.

### The runs

One run each, with unused seeds, on separate machines of eight cores. 161d2f6 differs from e96b5e7 in how a failover vouches and opens early.
The machines were lost before the last results were collected. The suite judges the promises at its end, so a run that was *not seen to end* is no evidence for them.

| Run | e96b5e7 | 161d2f6 |
| --- | --- | --- |
| Default: moves, and kills, freezes and disks of single nodes (30 scenarios) | Passed, seed 6901 | Passed, 7901 |
| Default: the rest but deletes and splits (33) | Passed, 6902 | Not seen to end, after 20 |
| Default: deletes and splits (20) | Passed, 6903 | Not seen to end, after 14 |
| `--upgrade-from` 0.4.0 (22) | Passed, 6906 | Not seen to end, after 22 |
| The same by a full stop | Passed, 6911 | Not run |
| `--deep-log` (7), `--spares` (2) | Passed, 6907 and 6910 | Passed, 7907 and 7910 |
| `--files` (12), `--full-disks` (22) | Passed, 6909 and 6908 | Not run |
| `--neighbours` (8) | Passed, 6904 and 6905. 6912 not seen to end, after 7 | Passed, 7904 |
| New seeds | 3 of 49,325 failed, from 11000000 | None of 18,153, from 13000000 |
| More seeds of `PAUSE_IN_OUTAGE` | 2 of 2,778 failed | Not run |
| Planted bugs, within seeds 0 to 4,999, which pass without them | All 103 caught | The 9 in a region's roles and reads caught |

A directory that 0.4.0 wrote and was killed in opened with the same export on e96b5e7, again on 0.4.0 after more writes, a delete and a crash, and again on e96b5e7.
Both releases' commands then ran 0.4.0's documented examples against it. Each release restored from a shared backup target, and 0.4.0 refused to start once the upgrade was finalized.

## The third check before 0.5.0

New since 161d2f6 were permits for HA fills, deletes that a restored manifest lacks, followers that give way in an outage, TCP's round trip as evidence, and remembered
matches of rules and erasures. The checker wrote none of that. It read most of the product's diff since 4d44d11, but not the HA election's details or the rest of the timing code.

### What it found

| Found by | Fault | Outcome |
| --- | --- | --- |
| Seed 14001918 of `DEATH_MID_SPLIT`, the one failure among 26,667 new seeds before the last commit | A split sealed its parent while the new topic's third founder was still recovering. Another founder died, and the region took no writes until that one was back | Fixed in 89a0f27, with `NewTopicTest` |
| Reading | No write waits for the HA horizon's note, so an outage of the store and then a restart of every gateway can lose both copies of a sample | Not reproduced. [Named](../docs/ha-pairs.md) |

One suspicion was wrong. Delayed acknowledgements do put a busy process's time into TCP's round trip, but on loopback it was 39 ms at most, and the limit is 100.

### Changed tests

| Test | Verdict |
| --- | --- |
| `FloodTest` | Looser than it had to be. Light writes waited 93 ms at most and no move was declined, so it again requires 200 ms and every move |
| `PairFaultsTest` | Its bounds are the manual's, but it allowed every series the longer gap. It now requires 15 s where the manual does |
| `greedy-served-queries` | Stays. It is light, with 112 to 144 served in a run and none failed. The heavy `greedy-queries` and the bystanders' limits are unchanged |
| The pacing of heavy senders in `GatewayNodeTest` | Stays. It fails with the pacing removed |
| `PAUSE_IN_OUTAGE`'s exception, `SlowNodesTest`, `ReplicasTest`, `SelectorIndexTest` | As strict or stricter, by reading |
| `finished-delete-begun-again` | Rightly removes every guard. `CROSSED_CHORES` catches it |

### The runs on 7ec246d

One run each, with unused seeds, four at a time on six or eight cores each of one machine.

| Run | Seed | Scenarios | Result |
| --- | --- | --: | --- |
| Default, in three parts, each with the restore | 15901 to 15903 | 83 | Passed, with 218.8M points read back |
| `--upgrade-from` 0.4.0, and by a full stop | 15906, 15911 | 22, 1 | Passed |
| `--neighbours` | 15904, 15905, 15912 | 8 each | Passed. The longest pauses were 1.6 to 2.5 s, in `greedy-writes` |
| `--deep-log`, `--full-disks`, `--spares` | 15907, 15908, 15910 | 7, 22, 2 | Passed |
| `--files` | 15909 | 12 | No promise broken, but **`merge-move` failed** |
| The simulator | From 16000000, 16100000 and 16200000 | | 40,000 passed |
| `PAUSE_IN_OUTAGE`, `DEATH_MID_SPLIT` | From 17000000, 18000000 | | 4,000 each passed |
| Planted bugs | 0 to 4,999, a likely scenario's first | 103 | 100 caught, by seeds that pass without them |

**`merge-move` was wrong.** It waited for two files of over 4 MB from the repeated merge. Since 6d9133a a node that has just started writes small files, and this merge
gave twelve, of which one was that large. The scenario now counts the small ones, and requires that the broken merge's go too (035bddb, checked by someone else).
With that, the same seed passed on the same product code, though no merge in that run had only one large file.

**Three planted bugs were missed.** `promotion-before-store` and `demotion-before-commit` are rare, and were caught by seeds 5,102 and 37,232 of `VOTER_CHURN`. `place-before-claim`
also survived 3,200 more seeds of `CROSSED_CHORES`, though seed 55 catches it on 2d80cc7. The fills' permits now hold a delete until the claim too, and with that guard removed as well seed 39 catches it.

Seeds 11037173, 11043894, 11048160, 12075024, 12088632 and 14001918 pass. That alone says little, since changes shift seeds.

A directory that 0.4.0 wrote, split, deleted from and was killed in gave the same export on this build, again on 0.4.0 after more writes, a delete and a crash, and again on this build.
Both releases' commands ran 0.4.0's examples for a local cluster against it; those for S3, tokens and forced recovery were not followed. Each release restored from a shared
backup target, and 0.4.0 refused to start once the upgrade was finalized.

## The last check before 0.6.0

One run each, on a machine that ran other tests too. After 8eb2c5f4 only the launcher and the order of a flush's retries changed.

| Run | Commit | Result |
| --- | --- | --- |
| Default, in two parts by name | 8eb2c5f4 | Passed |
| `--upgrade-from` 0.5.0, and 0.4.0, with `--only 'upgrade-.*'` | 8eb2c5f4 | Passed |
| The simulator, from 95000000 | 6ab34efc | 3,999 passed, and [one failed](bugs/follower_read_outlives_short_deletion_delay.md) |
| 103 planted bugs | 1e3f7057 and 8eb2c5f4 | 97 caught, and 6 not shown either way |

**Six planted bugs seemed caught and were not.** Their runs stopped at seed 816, which fails without them: `demotion-before-commit`, `finished-delete-begun-again`, `merge-rules-drop-correction`, `old-log-changes-members`, `old-log-serves` and `promotion-before-store`.
`purge-keeps-removed-rules` no longer applied, and was rewritten (a40fb655).

On d5fd3dca, on a loaded machine, the default suite had kept every safety promise and missed two time limits: `dead-log-and-roll-back` paused for 6.1 s of 5, and `delete-stutter-storage` for 11.4 s of 10. No fix was aimed at them.
The suite's other modes, such as `--neighbours` and `--full-disks`, were not run on these commits.

## After the first changes for 0.7.0

One run each, on a machine that ran other tests too.

| Run | Commit | Result |
| --- | --- | --- |
| Default | 9c4856ec | Every rule on answers held. Two scenarios failed, and both causes were then fixed: [a pause taken for a slow disk](bugs/paused_log_node_taken_for_slow_disk.md), and [a late failover after a lack of CPU](overload.md) |
| `--upgrade-from` 0.6.0, with `--only 'upgrade-.*'` | bba70bdc | Passed |
| The simulator, 2,000 seeds from 7000000 | 9c4856ec | Passed |
| The simulator, 1,000 seeds from 7200000 | 05246a0a | Passed |

Two shorter runs, at load averages of 135 to 200 on 32 cores, had kept every rule on answers and missed time limits, with pauses of 10.7 to 16.3 s. The default run above passed those scenarios.
Its check of the history took over three minutes, mostly in `longestPauseMillis`.

## With the series index, settled months, the result cache and rollups

One run each, on 29e6ae35. Four suites shared 16 cores.

| Run | Result |
| --- | --- |
| Default, in three parts | Every rule on answers held. `move-freeze-leader` missed its time limit, with a pause of 4.5 s against 2 |
| `--upgrade-from` 0.6.0, with `--only 'upgrade-.*'` | Passed |
| The simulator, 1,200 seeds from 7000000 | Passed |

The miss came as three of those clusters were starting. The controller waits five times as long for a silent node while most nodes are starved of CPU, which fits the logs, though they do not say it.
On less busy cores the same scenario paused for 1.0 to 1.1 s in three runs. Nothing was changed. So a frozen node on starved machines still costs more than 2 s.

## With packing on the parsing threads

At aa10993e the main suite, the upgrade from 0.6.0 and `--neighbours` passed. `--files` failed in `export-merge-elsewhere`, which waited for a leader to delete files under its followers' exports.
Followers now remind the leader to keep them, so the scenario was wrong. It now demands that those exports end whole, and that the files go afterwards. They did, with 11 of 11 files kept.
No test on real processes now deletes a file under a half-sent export.

## With files fetched before a move

At 9f15ece6 the main suite, the upgrade from 0.6.0, `--files` and `--full-disks` passed, each at its first try on a busy machine.

**`--neighbours` failed, and was not run again.** In `greedy-writes`, one of 1,591 small writes got 503 after 7 ms, which breaks P8. Nothing was lost. The history has no text of the refusal.
The likely cause is the gateway's budget for bodies: a small body can make only those on its own thread yield, and a share is kept for it only among more than 128. `SmallBodyTest` shows that gap.
The recent rules for back-fill do not fit, since they answer after 2 to 4 s.

## The rules in 0.9.0

These add to [the manual](../docs/testing.md).

`AlertsFireTest` causes the fault of each shipped alert, and waits for it to fire in a real Prometheus.
`GrownRequestsTest` sends writes and queries of seeded shapes, as large as the limits allow, to nodes with small heaps. `-Dskerry.shapes=20,138` picks other seeds.

`UpgradedAnswersTest` has that release fill a cluster at random, and compares the answers at each stage of the upgrade, and those of its backups. `-Dskerry.seed=N` runs another history.
