# An independent check of level 4

The table, months, volumes, summaries, the result cache and rollups were built side by side, so the risk lay where two of them meet.
This check ran on real processes, with a model that shares no code with them.

## The method

Each client owned some series, and repeated every write or delete until it got 204. So it knew exactly what each export and simple query must give, and what each look-up must at least list.
Clients sent live points, late ones over 800 days, corrections, HA pairs and series that come and go. Other queries were compared with `nocache=1`.

Meanwhile nodes were killed, paused, cut off and started on empty disks. Regions moved and split, storage nodes' clocks jumped, retention changed, and the store failed or slowed.
After a purge, the store and all disks were searched for erased labels, and the same search was shown to find live ones. Each such run ended with a backup and a restore.

| Check | Size | Latest commit | Outcome |
| --- | --- | --- | --- |
| The model, under faults | 7 runs of 2 to 3 minutes | cc3e0d66 | Held |
| The same from 0.6.0: upgraded, rolled back, upgraded and finalized | 2 runs | cc3e0d66 | Held |
| A new series, read at once through the other gateway, during moves | 40,000 reads | cc3e0d66 | Held |
| Rollups against a cluster that keeps raw points, under faults | 3,000 queries | cc3e0d66 | Held |
| Random joins against 7c818e8a | Over 4,000 queries | cc3e0d66 | Equal, except that some which got 422 now have an answer |
| Long scans of 4.6M points, warm and cold, with corrections, purges and splits | 156 queries | cc3e0d66 | Held |
| Queries that outgrow memory, against a large gateway | 35 expressions | 66350ffc | Equal, or 422 |
| Calendar steps in 11 time zones | 672 queries | 66350ffc | Held |

## What it found

The random runs found nothing. Cases written by hand found five faults, all where rollups met an older feature.

| Fault | Mended in |
| --- | --- |
| A delete of `{replica!="a"}` took all of a pair's rolled-up history | 65b7336f |
| A matcher that named the replicas passed rollups by, in reads and deletes, without a word | 65b7336f |
| A dry run counted nothing for a delete that then took a bucket | 65b7336f |
| Beside a pending delete, a look-up missed a series for a range inside a bucket | 65b7336f |
| A correction to a reopened time was acknowledged and never shown | 2526d2aa |

It also showed two limits. A rate over rollups of infinities can be NaN where raw points give an infinity. And `restore --match` cannot put a rolled-up series back into a cluster where its time is closed.

## What it did not reach

The largest cluster had four storage nodes, and no run lasted over six minutes. No log disk was lost, no table was damaged, and no pause was timed. Streamed remote read and the reload of certificates were not tried.
