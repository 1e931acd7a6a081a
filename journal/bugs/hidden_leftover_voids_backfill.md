# A delete took a sample for the twin of a hidden leftover

Found by an independent test of [lapses](known_longer_retention_shows_gaps.md) (9ab0ddd1), which brought it. A delete whose range showed nothing removed a pair's backfilled sample just outside it.

**Cause.** `TwinSearch` saw the points that a lapse hides from reads.

**Fix** (76615174). It goes by lapses too. **Test.** `RetentionGapsTest.aDeleteTakesNoSampleForTheTwinOfAHiddenLeftover`, seen to fail without it. It costs nothing.
