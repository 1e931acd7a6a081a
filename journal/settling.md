# Serials, and settling days into months

## The problem

A region kept a file for each day for good. One node's cold year took 87,465 GETs and timed out. Only [neighbours could be merged](compaction.md), and a
tombstone named files by position, so a correction of last year stayed in the file of the day it came.

## Serials

[The design](formats-of-level-4.md#serials) counted from one and gave tombstones new fields. Counting from zero is simpler: an older manifest's positions
are then serials as they stand, and the tombstone does not change. A manifest whose counter is zero is renumbered at each change and stores no serial. So
backups and restores write what 0.6.0 reads without knowing the format level. The price is 31 bits, which last 68 years at a flush a second.

The design missed that a settling gives many files one serial, after a back-fill perhaps all. A purge could then note no progress until it had rewritten
them all, and each move would start it again. So a file also records the latest delete that its merge applied. A tombstone now goes by itself once ordinary merges have done its work.

## Windows

| Option | Outcome |
| --- | --- |
| Days in the current month and months before it, as designed | Not built. Windows would change with the clock and with retention, and overlap while they did |
| Leave the current month recent, and settle once a month | Not built. A correction of last year would sit in a recent file for weeks, and every long read would open it |
| **Always calendar months, in which a day is a layer** | Chosen. A window depends on nothing but the time. Short retention only limits which layers are merged |

The design put all beyond 30 months into one window, which an import of seven years would have hit. Fixed ends at 2000 and 2100 allow at most 1,202 windows.

## The rules as chosen

| Merge | When |
| --- | --- |
| Settle the oldest recent files | Their day ended an hour ago, or the newest file is of a later day. During a back-fill, only once 32 such merges or flushes wait. Whole months are taken if they fit |
| Layers of an ended month | No back-fill goes on, and no retention cutoff lies in it. The others have an eighth of the points, or a larger layer lies on a smaller, or all are under 340 KiB |
| Layers of any month | As recent files were merged before, or when there are 48 |

A merge takes up to 48 layers and 2 GiB. It makes one pass for each window, so its heap is that of any merge.

The design also merged a month once eight corrections lay on it. Daily corrections across 28 months would then have rewritten the whole history every eight days.

A back-fill is guessed from the pace of flushes of old points, since no sender says when it is done. A wrong guess costs a write, and never an answer.

## What it costs

Merges' CPU for one region of the real shape over 18 days, with a month's end near the last. The option gives the old rules.

    tools/bench/buffers-and-files --series 2500 --regions 1 --buffer-mib 3 --points 650000000 [--unsettled]

| | ns a point | Writes of each byte | Bytes a point |
| --- | --: | --: | --: |
| A file for each day, in the dense coding | 57, 59 | 3.6 | 0.581 |
| Settled, before the month ends (570M points) | 49, 50 | 3.65 | 0.611 |
| With the month's merge | 80, 82 | 4.5 | 0.610 |
| With copying of whole chunks, first attempt | 81 | 4.5 | 0.612 |
| **With copying as it is now** | 60 | 4.5 | 0.612 |
| A file for each day, with that copying | 45 | 3.6 | 0.606 |

The last two rows are single runs on shared cores.

So settling adds one write. Here the day has over 64 flushes, which adds a merge to both. With the usual 57 it is three writes before and four now.

**Coding.** Settled files use the dense coding only where it saves a bit a point. That takes 5% more bytes, and makes the day's merge cheaper and long reads faster.

**Copying chunks** gained nothing at first. One late point stretches a day's first chunk over all the days before. That chunk seemed to overlap every older one, and was even decoded again
for each. An input now knows the time of its next point.

**Uneven keys.** Ranges of keys were cut by the mean bytes of a key. A substation has a hundred times a meter's, so its range overflowed and was merged twice. Inputs now count points by key. This was not timed alone.

## Convergence

One run each, on six cores, with `skerry bench history` and one storage node.

| Case | Result |
| --- | --- |
| 28 months of 1,000 meters in 8 regions, with a flush a day | 232 files, one for each month and region, 22 s after the load. Points were written 3.95 times, and 2.94 by 0.6.0 |
| 731 day files of 0.6.0, with 378M points | 71 files 19 s after the finalize, for 31 s of CPU and 60 manifests. Each point was rewritten once |
| Writes of 500k points/s beside that | p99 11.6 ms before the finalize, and 13.9 and 9.9 ms during the settling |

The second case found two faults, which were mended after these runs. An idle region was not looked at until its next flush. And each month kept three files, since the reading of
midnight came with the month before. That is why a larger layer takes in those below, at the cost of a second rewrite.

## Checks

`RegionModelTest` settles at random, with deletes in mid-merge. The simulator settles about ten times a run, and caught `settled-layer-goes-under` and
`settling-loses-last-instant` within its first eight seeds.

## The rules in 0.9.0

These add to [the manual](../docs/files.md).

A node runs two merges at once, at low priority, each in a sixth of the [spare heap](../docs/storage.md#the-bound). A merge takes up to 2 GiB of files, so a very busy region's month keeps several layers.
A move ends a merge, and the new leader starts it again. Merges go around a damaged file, which the node's log names.
