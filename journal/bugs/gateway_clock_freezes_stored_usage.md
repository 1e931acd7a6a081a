# A count that was stored by a clock ahead did not lapse

Found by an independent test of [a42b0776](known_series_limit_renewed_by_restart.md), which brought it. After a restart with the clock mended, series that fitted got 400.

**Cause.** The count lapsed only from its own time on, which was a day away.

**Fix** (ac2fc930). A count from over 5 s ahead is passed over, since a limit that is too lax loses no point.

**Test.** `SeriesLimitTest.aCountThatWasStoredByAClockAheadRefusesNothingThatFits`, seen to fail without the fix. Its first form passed without it too, since the simulator's clock jump ends with the process.

**Left.** A count from an hour or less ahead that is read only after that time still lapses late, by that much.
