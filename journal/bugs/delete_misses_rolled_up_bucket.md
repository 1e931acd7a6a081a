# A delete missed the bucket that it cut

Found by an independent test of 0.7.0.

**How it showed.** A delete of 09:00 to 17:00 was purged, yet the day still summed all 96 readings. A read of those hours was empty.

**Cause.** A file's spans were widened to the bucket's start, but not if the last point lay exactly on the bucket's end. Reads and tombstones then skipped the file.

**Fix.** They now widen their own range to whole buckets before they test a file (8c21691e), which mends stored manifests too. A purge asks for each stored key whether a chunk is hit, so the wider range rewrites nothing more.

**Test.** `WholeBucketsTest.readsAndDeletesFindABucketBetweenItsFirstAndLastPoint`, which fails without the fix.

**Cost.** A purge opens the index of every file of the days that a delete touches. In a cluster with rollups, a read may open the files of one more bucket. Neither was timed.

**Not repaired.** A delete that 0.7.0 has purged has left no tombstone, and must be repeated.
