# The log's scrub read the page cache, not the disk

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** One entry's sector went bad on each log disk in turn, with several passes between. No node noticed, and after the machines restarted the entry was lost.

**Cause.** The scrub used ordinary reads, and a log's live files are mostly cached.

**Fix** (4e960c93). Every pass after the first reads with `O_DIRECT`. A file system that refuses it is read as before, since to take the refusal for damage would condemn every file. The first pass, which a start waits for,
still uses the cache.

**Tests.** `ScrubTest.oneEntryDamagedBelowEachReplicasPageCacheInTurnSurvives`, for which the simulated disk can be damaged below its cache. It failed without the fix. `LocalDiskTest` has the block arithmetic. The script holds.

**Cost.** The scrub's 4 MiB/s now reach the device, rounded up to whole blocks.

**Not taken.** Evicting the pages first would slow replays, and leaves those that are mapped. Naming the JDK's option draws a warning that javac cannot suppress, so it is looked up by name.
