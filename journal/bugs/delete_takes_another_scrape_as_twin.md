# A delete took another scrape for a twin

**Found by** an independent test of the fixes for HA pairs. [8c93e8bd](pair_twin_uncovered.md) caused it.

**Cause.** The delete had changed the estimated interval, so a sample 40 s away was hidden before and showed after.

**Fix** (db486158). A deleted sample must lie within half of the shortest measured step.

**Test.** `PairReadsTest.aDeleteTakesNoOtherScrapeForATwin`, which fails without the fix.
