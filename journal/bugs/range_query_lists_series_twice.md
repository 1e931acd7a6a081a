# A range query listed one series twice

**Found by.** An independent test of real clients, on real processes.

**How it showed.** `(sum(rate(x[1m])) or vector(0)) * 100` gave `{}` twice, with 31 and 30 of the 61 points.

**Cause.** That of [the split subquery](subquery_over_or_splits_series.md). The last step takes rows with one name and one mark for distinct, which they were not.

**Fix.** 0d5513ab, as described there, with its cost.

**Test.** `AnswersTest.aRangeQueryListsEachSeriesOnce`. It fails without the fix.
