# A count of new series that had ended came back at a restart

Found by an independent test of [a42b0776](known_series_limit_renewed_by_restart.md), which brought it. A limit was lifted and set again, a gateway restarted, and series that fitted got 400.

**Cause.** Lifting a limit cleared the count in memory, and only charges wrote the stored one. The author had thought of a limit that stays lifted, and not of one that comes back.

**Fix** (ac2fc930). A change of a limit stores the counts too. **Test.** `SeriesLimitTest.aCountThatEndedWithItsLimitStaysEndedAfterARestart`, seen to fail without it. **Cost.** One put for each gateway and change.
