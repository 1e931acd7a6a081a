# A backup never ended

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** An erasure came every 2.6 s, and a file took 5 s to copy. After 130 s the backup had done nothing, and named no cause.

**Cause.** [New starts that a purge caused](purges_fail_slow_backup.md) were not counted at all.

**Fix.** b40401b1. Every fifth is reported with its cause and remedy, and the fiftieth fails the run.

**Test.** `CopyBesideOthersTest.aBackupThatPurgesAlwaysOvertakeEndsAndSaysSo`.

**Cost.** None.

**What was left.** Such a backup still [could not succeed](backup_fails_beside_purges.md).
