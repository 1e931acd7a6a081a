# A restore of rollups was refused beside a raw metric

Found by an independent test of [the fix for cut buckets](raw_backup_restores_part_of_bucket.md). 0.7.0 refuses all rollups.

**How it shows.** A meter has one rolled-up metric and one raw. After a delete whose range cuts a bucket, a restore with the same words exits with 1.

**Cause.** The command asks whether the whole selection is empty over whole buckets, and finds the raw metric's points beside the range.

**Wider than that.** Another independent test showed the same refusal with no raw series, where a coarser rule could match the selector: `restore_refused_by_other_rules_bucket`.

**Fix.** If the selection is not empty, the command exports it. Only a point in one of its own series' buckets that the range reaches keeps rolled-up times closed. The coarser of the backup's and the cluster's resolutions counts.

**Cost.** One export of the selection's rolled-up times, which ends at the first such point.

**Test.** `MatchRestoreTest.onlyASeriesOwnBucketsMustBeEmpty`. Its one run without the fix timed out in its set-up, which then lacked a flush. So only the two scripts showed the bug, and both now hold.

**Still open** (`restore_refused_before_compaction`). Raw points beside the range have it refused if their series may be rolled up there. An export does not tell them from a bucket, and compaction could make them one before the restore writes.
