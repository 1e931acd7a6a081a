# The baseline

Commit `e15cfd5`, the baseline, is the first on which the whole main job ran at full size. Later
speed is measured against it; [the first benchmarks](benchmarks-at-24-regions.md) have that comparison.

`DurableIngestTest -Dskerry.full` on it: 3 log and 6 storage nodes, 600 regions on 3 topics, 1M series
in shuffled batches, 500,000 points/s for five minutes. The 32-core machine was shared with other work
(load 30 to 45), so the waits say little.

| | First half: moves only | Second half: a storage node and a log leader killed |
| --- | --- | --- |
| Client errors | 0 | 0 |
| Wait, p99 | 559 ms | 114 ms |

There were 600 moves, with a pause of 53 ms at p99 in the first half. All 147.3M points read back
exactly once, and 150.2M after every process was killed mid-write. The cluster did 0.42 to 0.66M points
per CPU-second: at so low a rate, the fixed cost of each tick and sync is most of the work.

That run used the default topic budget and did not assert that the log had been trimmed. The test now
uses a smaller budget and does.

The baseline is not a naive version. It already encodes rows once, looks up once a row and coalesces,
and a few early speed changes (remote write and gzip decoding, grouped indexing) are in it. Its data
directories do not open in the first release, since the file and row formats changed after it.
