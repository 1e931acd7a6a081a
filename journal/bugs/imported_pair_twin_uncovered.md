# A restored pair's twin outlived a delete

**Found by** an independent test of the fixes for HA pairs. b0ce3481 caused it.

**Cause.** A restore stored marks in a cluster that had never had a label, where deletes seek no twins.

**Fix.** Undone: without a matcher on the label, a restore gives the joined series again. Copies that are asked for by a matcher still meet this in such a cluster.

**Test.** `PairToolsTest.withNoMatcherOnTheLabelTheJoinedSeriesAreRestored` checks that series. Only the script has this very case.
