# A rollback revived a replaced correction

**Found by** an independent test of [the fix for late replicas](lagging_replica_undoes_correction.md), which caused it. `a`'s sample was in a file. `b`'s, a correction and `a`'s rewrite shared a flush before the finalize. 0.7.0 then showed the correction.

**Cause.** The flush applied the new rule without the older file, took `a` for late, and kept the correction. 0.7.0 shows any that a file keeps.

**Fix.** Below level 5, flushes and merges go by 0.7.0's rule: any later write of a replica replaces the point.

**Cost.** `backlog_before_finalize_undoes_correction` now also shows where all three writes share a flush or a merge, as it does in 0.7.0.

**Test.** `PairReadsTest.aFlushBelowLevel5KeepsNoPointThatAReplicaWroteAfter`.
