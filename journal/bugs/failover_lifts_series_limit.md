# A failover lifted the limit on new series

Found by an independent test of limits in 0.7.0.

**How it showed.** A write during a failover stored 5,100 series under a limit of 100.

**Cause.** The gateway asked once, and never the new leader. Rows that nobody had judged passed, also while a new leader read its region's series.

**Fix.** Such series count as pending, like those that wait for older files. A tenth of the limit passes. Past that the gateway asks again, and answers 503 once the write could no longer be admitted in time.
A new leader has a second for its first read.

**Cost.** A token with this limit gets 503 if a leader that it needs is missing or silent for about 2.5 s. Its writes used to wait. Other tokens are not touched.

**Test.** `SeriesLimitTest.aWriteDuringAFailoverKeepsToTheLimit`, seen to fail without the fix, and `SeriesCensusTest.writesWaitOnlyASecondForARegionsFirstRead`.
A test in `LimiterTest` demanded the bug, since silent leaders had to pass a write under a limit of 0. Two tests replace it.

**Tried and undone.** Writes first waited 5 s for that read. An independent test showed that moves in a row, on a slow store, then gave a sender of known series nothing but 503 for 17 s.

**Left.** [A first read that fails or takes longer](unread_region_lifts_series_limit.md).
