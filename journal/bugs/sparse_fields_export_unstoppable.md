# An export of sparse fields took quadratic time, and outlived its client

**Found by** an independent test of the write path and storage nodes. 48,000 unflushed points, in lines that differed in their other fields, took 71 s to export, and the work went on after the client had left.

**Cause.** Each set of fields is a stream with four chains of rows. For every row, `LongRows` searched all chains for the newest, and never asked its guard. Each stretch also kept a copy of all the chains' heads, which no budget knew of.

**Fix** (c683c5a9). `RowWalk` keeps the heads in a heap, and asks the guard every 4,096 rows. The heads are charged. A long series with over 64 chains is [cut by time](shuffled_points_export_quadratic.md), which needs no copies. The search for a pair's last writes asks the guard too.

**Tests.** `AwkwardReadsTest.cuttingASeriesOfManyStreamsCanBeStopped` failed without the fix. `aBufferedSeriesOfAnyOrderAndAnyStreamsMatchesTheModel` compares seeded series of up to 512 streams with a map.

**Cost.** That of cutting by time, for such series only.
