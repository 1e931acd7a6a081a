# A gateway that started beside a paused one never learnt its count

Found by an independent test of tokens and limits. 65 s after both were well, the token could begin a whole limit of new series again.

**Cause.** `Ledger` asked its peers once, and later reports carry only differences.

**Fix** (b0df2935). It asks again each minute until each has answered. [The stored count](known_series_limit_renewed_by_restart.md) covers most of that minute.

**Test.** `SeriesLimitTest.aGatewayAsksAgainForTheCountOfOneThatWasPausedAsItStarted`, seen to fail without the fix. **Cost.** One message a minute to each gateway that is gone.
