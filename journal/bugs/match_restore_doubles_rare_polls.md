# A restore doubled daily polls

**Found by** an independent test of the fixes for HA pairs. b0ce3481 caused it.

**Cause.** The receiver joined the copies by its own, shorter interval.

**Fix.** Undone: without a matcher on the label, a restore gives the joined series again. With one, it refuses such a receiver.

**Test.** `PairToolsTest.withNoMatcherOnTheLabelTheJoinedSeriesAreRestored` checks that series. Only the script has this very case.
