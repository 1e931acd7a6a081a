# A longer period made the cluster forget restored rollups

**Found by** an independent test of rollups of 0.9.0.

**How it showed.** After `restore --match` of buckets, the raw period was lengthened within its grace. An exact export then had 240 of 14,400 Wh, a correction changed no sum, and a delete of 50 Wh took 600.

**Cause.** Only an import's hold noted that buckets may lie at all times past the raw period. A restore's went by what compaction could have rolled up, which waits for the grace.

**Fix.** Both holds note it, which removes a case. So those times stay closed to writes after a restore, even if it brought only raw points.

**Test.** `RollupChangesTest.aRestoreClosesTheTimesThatItMayGiveBuckets`.
