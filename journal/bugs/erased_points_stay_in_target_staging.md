# Erased points stayed in a target's `.staging`

**Found by.** An independent test of 2aee8096, on real processes at ed22081c.

**How it showed.** A backup was killed while it wrote a data file. After an erasure and `backup --keep 1`, the half-written file still had the customer.

**Cause.** Pruning went by listings, which skip `.staging`. The store cleared that only of files over an hour old.

**Fix.** e0ac8349. Pruning calls `ObjectStore.clearUploads`, as a purge does. So does a restore, whose interrupted runs left the same.

**Test.** `BackupTest.pruningAndRestoringClearBrokenUploads`, which fails without the fix. `DirectoryStoreTest` covers the clearing itself.

**Cost.** Up to 3 s after an interrupted run. An overlapping run whose one upload outlasts those 3 s fails, and can be repeated.
