# A second lost spilled file stopped writes for a minute

**Found by** an independent test of store outages. After two losses within a minute, 12 of 14 writes got 503, with the spill and the log nearly empty.

**Cause.** Such a disk got no file for a minute, so the buffer filled.

**Fix.** The rest begins at 1 s, and doubles with each further loss, up to 64 s. The 503 names the spill and its disk. A disk that keeps losing files costs a few more replays, and still ends in 503.

**Not chosen.** Logging without buffering meanwhile. Such a region cannot be read, so every rule of the fleet would fail.

**Test.** `SpillTest.aSecondLossDoesNotStopWritesForLong`.
