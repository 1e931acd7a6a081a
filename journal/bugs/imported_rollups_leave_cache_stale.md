# Imported rollups left a cached panel stale

**Found by** an independent test of the result cache. A panel kept 24 steps of a day's 96. `restore --match` did the same.

**Cause.** A bucket's rows have the times of its first and last point. They were widened to the bucket only for a result whose scan had met a rollup.

**Fix.** Any row at a rolled-up time is widened. A change of the rules makes every result stale if there are rollups, since buckets may have come before the node heard of their rule. A file that leaves a manifest with no successor touches its times.

**Not chosen.** Taking an import's hold for a change, since a node may hear of it before or after the rows.

**Cost.** One comparison for each run of rows, and two sets of file names for each manifest while results are cached.

**Tests.** `RegionChangesTest.aRowAmongRollupsTouchesItsWholeBucket`, `aFileThatGoesWithNoSuccessorTouchesItsTimes` and `LastingAnswersTest`.

An independent check found `RegionChangesTest.aRowAmongRollupsTouchesItsWholeBucket` as strict: the whole bucket must still be stale, now in two cases. Only the bound on what is discarded besides grew, by the one day that is now added twice. On real processes, 96,222 cached values were right after a restore and an import of rollups.
