# One cluster's erasure displaced another's with the same id

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** After a controller's clock had been a day ahead, a cluster and its restored copy counted on from the same id. Each erased a customer, and `restore --match` wrote the copy's customer back into it.

**Cause.** The erasures of all clusters were in one map by id, and the last source won.

**Fix.** 2aee8096, with [the receiver's older erasure](match_restore_applies_older_erasure.md). Both are applied.

**Test.** `OtherClustersErasuresTest.twoErasuresWithOneIdAreBothApplied`, which fails without the fix.

**Cost.** `--undo-erasure` refuses an id that two clusters share, since it would undo both.
