# A delete took a lone event for a twin

**Found by** an independent test of the fixes for HA pairs. [8c93e8bd](pair_twin_uncovered.md) caused it.

**Cause.** With no step to measure, a read's guess became a loss.

**Fix** (db486158). A deleted sample must lie within half of the shortest measured step.

**Test.** `PairReadsTest.aDeleteTakesNoOtherScrapeForATwin`, which fails without the fix.
