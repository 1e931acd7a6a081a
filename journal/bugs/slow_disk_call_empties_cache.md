# A disk that stalled emptied the cache

Found by an independent review of the design, and shown on real processes.

**How it showed.** A cache disk stalled for 5 s in an outage of the store. Reads of files that had been cached then failed until the store returned.

**Cause.** After one call of over 2 s, every call fails until that one ends. `DiskCache.read` took any failure for a lost copy and dropped the range, so those that were read most went first. The read of spilled files, beside it, told the two cases apart.

**Fix.** Both use one read, which answers with the bytes, that they are missing, or that the disk has not answered. Only a missing range is dropped. It costs nothing.

**Test.** `HungCacheDiskTest.aCopyThatIsAskedForMeanwhileIsKept`.

An independent check read the change and found no fault. It ran nothing against it.
