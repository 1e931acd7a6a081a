# A restore revived an old erasure in a db with a slash

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** 0.8.0 erased a customer in the bucket `grid/north`, after their points in the db of that name had expired. A restore brought them back, and asked nothing.

**Cause.** The line has digests of `grid` and `north`, and [`UnnotedDoubts`](restore_revives_erasure_made_by_old_release.md) derived no doubt for the db `grid/north`.

**Fix.** The doubt has both digests, and `Unmasker` compares them with the halves of each db in the backup. So no other db is doubted. It costs two more digests for each such db.

**What is left.** The bucket `a/b/c` may also mean the db `a/b` with the policy `c`, which [is not derived](old_erasure_left_no_record.md).

**Test.** `OtherClustersErasuresTest.anOldErasureInABucketMayHaveMeantTheDbOfThatName`.
