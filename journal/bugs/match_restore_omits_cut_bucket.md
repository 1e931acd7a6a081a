# `restore --match` left out the bucket that the cutoff cut

Found by an independent test, before any release. The cluster exported two buckets, and the restore gave one.

**Cause.** a2579dd6 read backups by another cutoff than the one that 8c21691e had rounded to buckets.

**Fix.** That one is rounded too.

**Test.** `BackupScanTest.theBucketThatTheCutoffCutsIsRestored`, which fails without the fix.

**Left.** By reading, such a bucket is still left out if its last point lies before the cutoff.
