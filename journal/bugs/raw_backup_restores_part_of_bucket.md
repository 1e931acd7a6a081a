# A backup from before a rollup restored only part of a deleted bucket

Found by an independent test of [the restore of rollups](restore_match_refused_for_rollups.md), which caused it. No release has it.

**How it showed.** A delete of ten minutes took its hour. A restore of that range brought 11 of 60 points back, and exited with 0.

**Cause.** The restore took the backup's buckets whole, but its raw points only within the range.

**Fix.** The range first grows to the longest buckets that the selection may have at its ends. All of that must be empty, or rolled-up times are refused.

**Cost.** A range that cuts a bucket is refused while the cluster still has finer points beside it, as before compaction has caught up. The command names the range to delete first.

**What we dropped.** Growing each end only as far as the cluster was empty passed the script. But one series without rollups would then have cut the others' buckets short, with no error.

**Test.** `RollupsTest.dashboardsOutliveTheRawPoints` restores a bucket's middle from a backup of raw points.
