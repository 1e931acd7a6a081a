# A store that took 12 to 15 s for each read failed every export of uncached files

Found by an independent test of 481d6b1d. 0.5.0 answered in 26 s.

**Cause.** It was the price of [failing an export after 15 s of a silent store](export_waits_on_silent_store.md). A call left its first connection after 12 s, so that one dead connection failed no export. On such a store each call thus took over 24 s.

**Fix.** After 12 s of silence a read is sent again on another connection, and the first stays open. Whichever answers first ends the other. Other calls have no export waiting, and leave a silent connection after 15 s.

| Not chosen | Why |
| --- | --- |
| Wait 15 s on the first connection | It fails exports for one dead connection, which is the commoner fault |
| Send the second 12 s after the start, silent or not | It would double the traffic of long downloads on a link that is already slow |

**Test.** `S3FaultsTest.aSilentReadIsAskedForAgainAndEitherAnswerWillDo`. The case of the slow store failed without the fix.

**Cost.** An upload on a dead connection is repeated 3 s later than before.
