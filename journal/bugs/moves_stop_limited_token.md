# Moves stopped a token that had a limit on new series

Found by an independent test of the fix for [failover_lifts_series_limit](failover_lifts_series_limit.md). No release had it.

**How it showed.** While regions moved one after another on a slow store, a sender of known series got nothing but 503 for 17 s.

**Cause.** Writes waited up to 5 s for each new leader's first read of its series, and some leader was always new.

**Fix** (370615f0). The wait is a second again. [New series can pass](unread_region_lifts_series_limit.md) after that.

**Test.** `SeriesCensusTest.writesWaitOnlyASecondForARegionsFirstRead`, which fails without the fix.
