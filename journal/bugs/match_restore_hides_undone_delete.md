# A restore did not name a delete that it undid

Found by an independent test of the fix for [match_restore_reports_unrelated_deletes_undone](match_restore_reports_unrelated_deletes_undone.md), which caused it. It was never released.

**How it showed.** `restore --match` brought back a day's bucket that a delete of one hour had taken, and named no delete.

**Cause.** `UndoneDeletes` tested the delete's own range against the bucket's last point.

**Fix.** It widens the range to the backup's coarsest buckets. That can name a delete of the same series which lies close to a restored raw point, which is the safer error.

**Test.** `BackupScanTest.soIsOneThatCutsItsBucket`.
