# 12,000 regions on three nodes

## The problem

Flat out with 12,000 regions, [93699278 was up to four times as dear as 0.8.0](where-the-time-goes.md#a-small-cluster-flat-out). We suspected a new fixed cost for each region, flush or file. **None was found.**

## On a quiet machine

Six cores took 3M series for 12 s and then 12 measured, with the last flush. Figures are M points per CPU-second, and in brackets M a second. Each is one run, from before the changes below.

| | 24 regions | 0.8.0 | 12,000 regions | 0.8.0 |
| --- | --- | --- | --- | --- |
| Grouped lines | 3.18 (18.4) | 2.84 (15.5) | 0.58 (5.3), 0.70 (5.0), 0.76 (5.5) | 0.65 (5.3), 0.72 (6.4), 0.69 (6.8) |
| Shuffled gzip | 2.72 (16.3) | 2.92 (15.8) | 0.62 (6.1) | 0.86 (5.6) |
| Remote write | 0.69 (3.7) | 0.53 (2.9) | 0.11 (1.1) | 0.18 (1.1) |
| One field | 0.98 (5.6) | 0.98 (5.7) | Cut off by the run's time limit | Ended just within it |

With 24 regions only gzip was dearer, by 7%. With 12,000, grouped lines cost the same, but their top rate was a fifth lower in two pairs of three. That was not traced.

## What the figure measures

Most of its CPU is not spent on the 12 s of writes. On four cores of a busy machine, the last flush of 12,000 regions took 91 CPU-seconds, and 117 in 0.8.0. In both, about 40 went on synced puts into a directory, and 5 on coding the files.

`tools/bench/small-cluster` also dates its points a month back, and then counts up to 30 s of background work. Ten seconds after its flush each region is settled, and then indexed, which makes two more checkpoints.
A run that has fallen idle by then escapes that work. In one cluster, four workloads in a row had 6,522, 853, 19 and 16 merges. That may explain the pairs that differ most, but they did not record their merges.

The same 20M points of grouped lines, on those four cores, in one run each:

| | CPU-seconds | Of storage nodes | Merges; volumes |
| --- | --: | --: | --- |
| 0.8.0 | 297 | 209 | 10,009; 9,944 |
| 7cf5fdc7 | 241 | 178 | 6,601; 6,500 |
| af6458fa, with all of the changes below | 221 | 154 | 5,999; 0 |

The run that never ended did not recur there. Its workload took 38 s.

## The changes

None was timed alone. The middle column is what a profile showed before it, and so the most that it can save.

| Change | Before | Verdict |
| --- | --- | --- |
| The uploader stops at the first region that no other can beat, and looks for finished ones only at the queue's head | 6.1 of a last flush's 73 s on storage nodes | Kept |
| Merges that are put off are searched for closed regions at each tick, and not at each checkpoint | 1.7 s of those | Kept |
| A late row no longer ends the run of live times that the result cache is told of | 4% of a loop on a slice of the day | Kept |
| A region's only file gets no volume (af6458fa) | Half of the checkpoints after a first flush | Removed by bf22ca3c. Few real regions have one file, and a test of erasures counts on its volume |

## The runs that never ended

We ran one field to a line, and then grouped lines, once on each of three builds. The store had five cores of a busy machine, and its counters were read every 10 s. **All six runs ended, their points read back right, and the store's puts never stood still while a flush was due.**

| Seconds | 0.8.0 | 0.9.0 | With 0.10.0's fixes |
| --- | --: | --: | --: |
| One field, for 24 s of writes | 151 | 114 | 69 |
| Grouped lines | 113 | 57 | 63 |
| Deleting the cluster's files | Not timed | 117 | 37 |

The machine was much busier for the two releases, so this does not compare their speed, and the fifth in the top rate is still not traced.
The time goes on 12,000 flushes after the warm-up and as many at the end, and in the first two builds on about 11,000 merges between them. A cluster of 0.9.0 left 396,000 files.
So we take the two runs that passed their limits for slow ones, and not for hangs. They left no logs that could prove it.

## What is left

- A review of memory is still a fifth of a loop with 4,000 regions.
- On a slice of the day on 150 nodes, the last flush is 7% of the cost. For each region, coding takes 3.5 ms, up to six puts take 3.2, and compilers nearly 3. No part of the coding stands out.
- An empty object costs a directory store two syncs, like any other. Without the first, a file system with no journal could lose it, so both stay.
