# Floods, new leaders, and a link that carries one object at a time

## Problem

[The last changes](floods.md) left two debts. A flooded region still closed now and then after a move. And the fault suite passed only because
`--store-upload-limit` had been made to share its rate. With the limit as in 0.4.0 (8019e7f7), the first run of `hot-region-move` paused a light
writer for 7.7 s and refused it three times.

## The merge's file

A log of every upload showed a merge's file of 2.4 to 2.8 MB holding the link for 12 to 14 s, with flushes and manifests behind it.

| Option | Verdict |
| --- | --- |
| No merges while a region is slowed | Lost [before](floods.md#what-lost): the merge may have begun first |
| Size files by the configured limit | Helps only where the slowness is an option's. Not built |
| Time whole flushes on the loop | That counts coding and waiting for a core, so a busy node would write small files. Not built |
| **Time the uploads, and write what the link carries in a second** | Chosen (6d9133a6) |

A quick upload is mostly latency, so it can only raise the size. One of over a second sets it. A node starts at 256 KiB, so on a fast store its first merge may
write a file or two more than it needs.

## Why the region closed

Real runs closed it too seldom to learn from, so we built `FloodTest` on the simulator's cluster: a buffer of 4 MiB that other regions have filled to
its resting level, 40 connections of flood, a writer of 20 KB/s, and three moves and three kills in turn. A sweep of it over batch sizes, keys and
followers refused the light writer at once, mostly before any move. Our guess had been one cause, that a new leader learns the flows afresh. A trace of each
judgement showed seven.

| Cause | Change |
| --- | --- |
| A flood of large requests took the node's whole credit in two round trips, before any limit was announced | One region may have an eighth of the credit on the way |
| A region no larger than four times its neighbours was left alone until 40%, which on a node that rests at 50% is the end of its credit | That holds only up to 68% |
| A new leader learned the flows afresh, and each change of leader added 10 to 15% | The gateway keeps the heavy flows, and paces them |
| With the flood held back, the leader measured only the light writer, and made it heavy | Under a 64th of the buffer a second is light, until the region really outgrows its flushes |
| After a pause a light writer's requests were admitted in one tick, which made it heavy for good | A flow also leaks by when its requests arrived, at that light rate |
| Replay, and the flood's last requests, counted as the growth that closes a region | Growth counts from the end of both, and must be a 20th and not a 64th |
| A replay that was nearly level went on to 90%, which ended the credit of all the node's regions | It stops at 78% like any other |

They landed together (7ba1b350). The sweep as they were added, in runs that refused the light writer at all:

| After | Link | Runs with a refusal |
| --- | --: | --: |
| Nothing | 128 KiB/s | 16 of 16 |
| The eighth of the credit, and a first try at the light rate | 128 KiB/s | 16 of 16 |
| Kept flows, the light rate, leaking by arrival, replay left out | 128 KiB/s | 14 of 16 |
| The flood's first period left out, and 68% | 128 KiB/s | 10 of 12 |
| The same, with every period in which the rate changes left out | 320 KiB/s | 5 of 16 |
| And the period after it; nearly level replays stop at 84% | 320 KiB/s | 0 of 16, with waits of 3.7 s |
| All replays stop at 78% | 320 KiB/s | 0 of 16, with waits under 0.1 s |

The rows are not all comparable, because the harness had faults of its own. The first two ran on the simulator's tiny log budget, which closed the region by itself,
and until the sixth the other regions' burst was still being flushed when the flood began. At 128 KiB/s a flush could take 20 s, in which the light writer alone
outgrows the room, so the region must close. 320 KiB/s gives about the fault suite's ratio of buffer to link. The final test fails in all four of its cases without these changes.

**Stopping the heavy flows at the new leader lost.** The first version held them for up to 2 s. The simulator found a write that had waited 2.8 s at the old
leader, and was then refused though the new one had all its room. They now go one request at a time (2a39c08b), and the sweep still refuses nothing; its longest wait is 0.45 s.

## The price

With no follower, a node at 45% cannot hold a flooded region and a dead node's others. Stopping replay at 78% keeps its writes going, and reads of those regions
wait for one or two flushes: 3 to 8 s on this link, where replaying to 90% gave 0 to 6 s and refused writes. With a follower they waited under 10 ms.

On real processes a read across a failover waited 322 ms where a write waited 146, since its rests between attempts doubled. It now rests for a quarter of its wait so far (1ea2bcc4).

## Every row, beside 0.4.0

`promise-check --neighbours` passed with seeds 8121, 8122 and 8123 at d9103641, with the upload limit of 0.4.0. The benchmark then ran on both releases at once, each cluster
on four cores of its own. [Another record](neighbours-warm.md#every-run) has the figures of d9103641. These are 0.4.0's, with p99 in ms:

| Beside | Write | Read | Refusals of the small clients, and the heavy work |
| --- | --: | --: | --- |
| A flood | 3,996 | 14,656 | 6 |
| Its move, which got 404 | 4,053 | 381 | 2 |
| Its leader killed | 4,055 | 15,446 | 5 |
| 300 sums | 840 | 1,914 | |
| 700 sums | 217 | 3,071 | 296 sums refused |
| 20 look-ups, with 1,000 meters erased | 239 | 29,830 | 1, and all 20 look-ups failed |
| 600 erasures | 82 | 186 | 344 erasures refused |
| 64 rules, second turn | 1,393 | 1,353 | 41,000 points/s |
| Over the limit on new series | 109 | 100 | The known series lost all 200 points |
| 30 bursts | 72 | 149 | 12 splits and 53 moves |
| 16 Parquet exports | 76 | 111 | 10 finished, in 82 s. One took 24 s |
| OTLP, first and next 10 s | 1,228, 474 | 1,589, 240 | 0.44M points/s |

Each row was stopped at 200 s. That cut off the third turn and the reads under rules on both releases, and 10,000 erasures on 0.4.0.
