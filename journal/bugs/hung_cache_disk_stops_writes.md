# One hung cache disk stopped all writes

Found by an independent test of the log and the write path.

**How it showed.** One storage node's file system was frozen. Its buffer filled, and every write with a row for its regions got 503, while the node was ready.

**Cause.** Flushes, merges and scans called the cache's disk on their own threads, with no deadline.

**Fix** (5f94d0da). The cache's calls run on threads of their own, and the caller gives up after 2 s. Until such a call has ended, all others fail at once, so the disk is only a miss. A call that was given up may still take effect. So a read fills an array of its own, and after any failed delete a sweep removes the files that the cache does not list, or fails. A purge is therefore not confirmed while a copy may remain, which also holds now for a disk that refuses deletes.

**Test.** `HungCacheDiskTest` and `DiskThreadsTest`, both seen to fail without the fix.

**Cost.** Sixteen threads on a storage node, and a hand-off and a copy for each read of the disk cache. That [was dear](../reads-from-the-page-cache.md), and most reads now do without it. Purges wait while the disk hangs. The fault shows in the node's log, and not as a problem.

**Considered and dropped.** Taking only writes off the flush: a read opens its file for writing, and would hang too. Moving the node's regions: it can serve them from the store.
