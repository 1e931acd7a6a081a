# One failed read let old rows pass the limit on new series during the next

**Found by** an independent test of [ea78a667](old_rows_pass_series_limit.md), which left it. One read of older files failed. During the next, slow but sound, 8 writes of 100 new series passed a limit of 250.

**Cause.** Any failure ended the table's wait for older files, and only a success renewed it.

**Fix** (f3751fb5). A failure within a second frees only the questions that were waiting for it. They have their answer in time, so the next read may hold writes up again.

**Test.** `SeriesLimitTest.readsOfOldFilesThatFailedQuicklyFreeNoRowsDuringTheNext`, seen to fail without the fix. `SeriesCensusTest.readsThatFailSlowlyHoldUpABacklogOnlyOnce` fails if every failure renews the wait.
Its first draft combined the simulated store's latency and errors, which refused no write even once.

**Cost.** After quick failures, a large backlog can get 503 during the next slow read, for a minute at most.

**Left.** [A slower failure](slow_failure_frees_old_rows.md) still ended the wait until a read succeeded. Its fix replaces this one.
