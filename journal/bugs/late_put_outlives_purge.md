# An upload that timed out outlived a purge

Since 0.9.0 [a purge waits out the doubt](../uploads-in-doubt.md), and nothing looks for late uploads afterwards.

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** The store sat on a flush's upload, which was then repeated. A customer was purged. The store then applied the first upload, and the customer stayed there until the next sweep, about 40 minutes by default.

**Cause.** Nobody remembered that an attempt was in doubt.

**Fix.** A node remembers the keys that it gives up, and those that it deletes after its S3 client had to repeat their put. It does so for 15 minutes, after which S3 refuses the request's signature. Once a purge has begun, it looks for them every 10 s and deletes those that have landed (`DoubtfulUploads`).

**Test.** `PurgeTest.anUploadThatLandsAfterThePurgeIsDeletedWithinSeconds`.

**Cost.** A listing of each such region every 10 s, only between a purge and the end of the doubt.

**What is left.** The object is in the store for up to 10 s while the delete is `purged`, as `late_put_stays_after_purge` shows. A restart or a move needed [another fix](late_put_outlives_purge_and_restart.md).

**A wrong guess.** We first took the leader to have given the key up, and the unit test passed. The script still failed: the S3 client had repeated the put under the same key, and the leader saw only a success.

**Not built.** A purge could wait out the doubt, but then any failed put would hold it up for 15 minutes, and so would any crash. To fence the key, every upload would have to be conditional, and a crashed node's keys would still be unknown.

**Whether a fix is possible.** Not with plain puts. A put that failed may still happen later, and no call cancels it or tells it from one that was lost. So whenever a purge ends, the put may land next.
The 15 minutes bound only when S3 accepts a request, and not when it applies one. A fence would work: upload with `If-None-Match`, and keep an empty object for good under each key in doubt.
A crashed leader's keys would have to be reserved beforehand, and sweeps, backups and the search for the newest manifest would have to pass over fences. It has not been tried.
