# An extra report hid a missed reading

**Found by** an independent test of the fixes for HA pairs. [457a3410](pair_late_scrape_doubles.md) caused it.

**Cause.** Any gap before a short step passed for a late scrape.

**Fix** (db486158). Not if the other replica has a third sample in those two steps.

**Test.** `ReplicaChoiceTest.aQuickSampleAfterAGapHidesNoFill`, which fails without the fix.
