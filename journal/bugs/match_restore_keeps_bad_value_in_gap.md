# A restore left a bad value in a replica's gap

**Found by** an independent test of the fixes for HA pairs. b0ce3481 caused it.

**Cause.** It restored every copy apart, and b's sample replaces nothing that a wrote later.

**Fix.** Undone: without a matcher on the label, a restore gives the joined series again.

**Test.** `PairToolsTest.withNoMatcherOnTheLabelTheJoinedSeriesAreRestored` checks that series. Only the script has this very case.
