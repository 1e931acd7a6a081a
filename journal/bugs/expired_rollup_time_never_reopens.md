# Times whose rollups had expired stayed closed

Found by an independent test of 0.7.0.

**How it showed.** After `3d --rollup 1h:30d` became `7y`, a point of a year ago got 400 for good.

**Cause.** A former rule was one cutoff, so it closed all earlier times.

**Fix.** It closes only from its oldest bucket to its raw cutoff, and the refusal names rollups (3c821fd4). The reopened times lie within the new raw period, so they come due in their turn.

**Test.** `RollupRulesTest.aLongerPeriodOpensTheTimesWhoseBucketsHadExpired` and `ExpiryTest.timesBeforeFormerRollupsTakePoints`. Each fails if all earlier times are closed again.

**Cost.** A late series is looked up twice in the former rules.
