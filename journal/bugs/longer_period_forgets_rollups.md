# A longer period made a rule forget its rollups

Found by an independent test of 0.7.0.

**How it showed.** After `3d --rollup 1h:2y`, a hold of `3y` and a return to `3d` hid all history.

**Cause.** Rollups that did not outlast the raw period were silently left out of the rule.

**Fix.** Such a period is refused unless `--rollup` is given (3c821fd4). So is such a `--retention` at a start.

**Test.** `RollupChangesTest.aPeriodThatOutlastsTheRollupsMustSaySo`, which fails without the fix.

**Cost.** A script that sets such a period must add `--rollup`.

**Dropped.** Remembering idle rollups needs a new field in every rule, and would not work before the finalize.
