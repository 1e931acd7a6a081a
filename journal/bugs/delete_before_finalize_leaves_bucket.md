# A delete before the finalize left part of a bucket

**Found by** an independent test of 8c21691e. A series that had lost all its points stayed listed, and a bucket of two readings kept one.

**Cause.** At format level 4 a tombstone means what it did in 0.7.0, since [two releases must agree on it](../buckets-as-intervals.md).

**Fix.** The tombstone stays as it is. The leader rewrites the files without the rest of each cut bucket, and commits both at once, as it does for [twins](pair_twin_uncovered.md). Either release reads the result alike.
We had thought that only a wider tombstone could do it. A restore that applies a later erasure shares the code.

**Cost.** Until the finalize, a delete with a bound in a cluster with rollups waits for a compaction slot, and may rewrite the files at its ends.

**Tests.** `WholeBucketsTest.aDeleteBeforeTheFinalizeTakesTheWholeOfTheBucketsThatItCuts`. `RemovalModelTest` now draws deletes of both levels.

**What is left.** A region that a node of 0.7.0 leads applies the delete as that release does.
