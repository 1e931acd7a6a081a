# Flushed files wait on the node's disk

## Problem

Only the object store could free a write buffer, and a request is admitted whole. So whatever held up one region's uploads soon refused every shuffled request. These are single runs of 0.8.0 on real processes, with MinIO.

| Case | Result |
| --- | --- |
| The store is away, at default settings and 33,000 points/s a node | Every shuffled write got 503 after 261 s, with the nodes' disks nearly empty |
| One region takes 30% of a node's writes, and each of its uploads takes 10 s. Buffers of 16 MiB | The fleet's remote write fell to a third, and waited 33 s |
| 6,000 regions on three nodes, a store that takes 50 ms a call, and a node dies | Ingest fell to a third and all fleet rules failed for over a minute. Replays waited for small flushes, four at a time |

## Options

| Option | Verdict |
| --- | --- |
| A full region logs without applying | [Built earlier, and lost](quota-in-the-log.md): it cannot be read |
| Every flush goes through the disk | Not built. A calm day would write each file twice, and a bad disk would cost replays though the store is well |
| Keep the buffer, and write a file to the disk only after an upload fails | Not built. It is a second path that runs only in outages, and a hung upload never fails |
| Give a local file its final key | Not built. A retry, a merge and a new epoch each need a new key, and a follower has none |
| **Every flush makes a local file in the heap, which moves to the disk if it waits** | Chosen, cb8edd3f |

## The design

`Flusher` swaps a buffer for a local file, and needs neither store nor disk. `Uploader` has the fair queue that flushes had. `Spiller` moves the oldest files to the disk once they take a sixteenth of the buffer, or memory is at 60%.
A file in the heap counts as its region's memory. So a node with no room on its disk behaves as 0.8.0 did, by the same levels, and `FlushOutlook` hides the store's failures from those levels until then.

- **Local files belong to the region's data, and not to an epoch.** Followers and a move's target make them too, once they hold 40% of the buffer. A follower that takes over uploads what it has.
- **A lost file ends the epoch.** The leader claims the next one and replays, as after a failover. Going back within an epoch would have meant undoing its numbers and uploads.
- **Their names on the disk look like broken cache files,** so the next process deletes them, even if it is 0.8.0.
- **A waiting file remembers how a manifest would end there,** which can include a table that has since started again. That is charged, and given up past a sixteenth of the buffer. A manifest then takes in several files at once.
- **Eight waiting files of like size are merged.** In the simulator over 100 flushes of one region leave fewer than 25 files. A merge drops no point, so it needs no thought about deletes.
- **A follower flushes only if it has every delete that it knows of,** since a flush decides a second spelling's name for good.

## Results

Real processes with MinIO, on a machine whose load was two to four times its cores. Refusals count, and times are upper bounds. Each is one run.

| Case | Result |
| --- | --- |
| The store is away for 200 s, with 33,000 points/s a node and buffers of 32 MiB, an eighth of the default | None of 399 shuffled writes and 659 reads by probes failed. Each node spilled 19 MB, about 3 bytes a point. All was stored 2.6 s after the store's return |
| In that outage, every spilled file of one node is deleted | 72 regions replayed. No probe failed, and the longest took 70 ms |
| The hot region, with buffers of 8 MiB | All of the fleet's requests were acknowledged within 2 s |
| 6,000 regions, and a node dies | No write was refused, and the longest took 0.4 s. No read failed. The longest rule took 9 s, and a panel 10 s. Each survivor stored up to 80 files a second, where 0.8.0 stored 20 |

The share of that last gain which comes from more uploads at once was not measured on real processes. In the simulator, 200 files at 200 ms a put are stored within 3 s, where four at a time store 60.

**A calm day.** Three nodes with their share of the day, and buffers of 32 MiB, so that they flush about eight times as often as by default. These are CPU-seconds in 60 s, in alternating runs of that commit and its parent.

| | Storage nodes | Log nodes and gateway, which did not change |
| --- | --- | --- |
| Before | 29.7, 31.1, 36.4 | 40.9, 42.8, 53.1 |
| After | 30.7, 36.9, 31.7 | 39.4, 43.6, 42.9 |

The medians differ by 2%, within the noise, and nothing spilled. Taken as a share of the other roles' time, storage nodes rose from 0.73 to 0.78. If that is real, it may be reads that open a file twice, before and after its checkpoint. It needs a quiet machine.

## A hot region for 15 minutes, and 6,000 regions on four cores

`tools/bench/store-trouble` runs both, with the cluster, MinIO and the senders on four cores. Each row is one run, and the generators' points read back right wherever a run reached that check.

**The hot region holds.** Its uploads trickled, failed and hung for five minutes each. None of 46,600 shuffled requests was refused, and no rule failed. The other sender's p99 was 24 ms when calm, and then 29, 46 and 44 ms. Tests ran at a low priority on the same cores meanwhile.

**6,000 regions miss the aim of 15 s for a rule.** These cores are saturated after the death.

| Build | Writes refused | Fleet rules that failed in the 70 s | Replays ended after |
| --- | --: | --: | --: |
| Before | 39 | 23 of 23 | Not measured. The survivors were judged slow in turn, which made 15,000 moves |
| Reviews of memory are paced | 0 | 4 of 24, and one site's rule | 31 s |
| Also small log reads at full priority (33890c97), beside another test's cluster | 0 | 11 of 24 | 56 s |
| The same, shortened to 42 s, beside a build in its first minute | At least 6 | 10 of 10 | Over 42 s |

A review of memory looks at every region. With 3,000 on a node, reviews took half of the loop's time, so they now wait 150 µs for each region past 400. That also took the calm p99 of writes from 975 to 265 ms.

What seems to be left is that a node asks each log node for one page at a time, and needs a thousand. The log's readers ran for 0.01 cores and waited for 0.54. Raising their priority showed no gain in two disturbed runs, and was removed.
Several small pages to a request is the next thing to try.

## Wrong guesses

- **The hot region's senders were still refused,** with the buffer at 30%. The controller had split the region, and a split held heavy senders back until its flush was stored. Now the parent flushes again until little comes in during one flush (39a80c3b). That alone took the fleet's requests within 2 s from 51 and 65% to 100%.
  The price is that a region which always outruns its uploads is not split until `--spill` is used up.
- **The disk removed a bound.** A region could no longer be stopped at 40% of a buffer, so it could fill the log's disks for all. Its heavy senders now wait once the log says that it crowds them. A move's target that is far behind such a backlog declines.
- **A scan that met a lost file was made to begin again.** Its test passed without that, since the gateway asks again anyway. 92167b0a removed it.
- **A purge deleted spilled files under every slow reader,** since a region that a delete does not reach never records it. It also spared a follower's file that was dropped for the delete's own manifest. An independent test found both.

The simulator also found an older bug. A follower that gave up its buffers in the middle of a large entry never replayed again, and held up every purge.

## Which levels of memory could go

We expected most special cases to go. Each was switched off alone, and the storage node's tests of memory and floods were run, most of them with no disk to spill to.

| Switched off | Tests that fail |
| --- | --: |
| Flushing calm buffers for a replay, beside a region that cannot flush | 1 |
| The small flush that tells a store that is away from one that refuses a region | 1 |
| Followers give way in an outage | 1 |
| Followers give way to a leader's replay | 1 |
| The loan for entries from another node | 2 |
| A large replay leaves room for smaller ones | 0 |

Only the last went, in 92167b0a. The first three now run only once the disk is full. They could go if such a node may simply refuse writes, and keep reads waiting after a failover.

## Flushes of many labels

A flush indexes each label of each key, in up to 100 bytes, while a buffer holds only the key's number. 78,000 series of 200 labels ran a small node out of heap.
A buffer now counts its keys' labels, and ends when they would take half of the heap for flushes. That heap is a merge's and half of `--write-buffer`. A flush starts only if it fits or runs alone.

The first count missed the newest rows, which wait unsorted, and the second took a row to have three bytes at least. It can have one.

## The rules in 0.9.0

These add to [the manual](../docs/storage.md).

| Limit | Default | When it is reached |
| --- | --- | --- |
| `--spill` | 4 GiB | Files stay in [memory](../docs/storage.md#memory), and writers are slowed and then refused. An eighth of `--spill` is always left free on the disk |
| The log's disks | | The log keeps all that waits. The heavy senders of a region that crowds it are slowed first. Then [all writes get 503](../docs/log.md#full-disks) |

After a node has lost two spilled files within a minute, it spills nothing for a minute.
Replays and followers spill too. Deletes, splits, backups and `/admin/flush` wait for the uploads, and a move is declined if its target cannot replay the backlog in about 8 s.

Uploads run 4 to 32 at a time: more while that does not slow them. Regions share them equally.
