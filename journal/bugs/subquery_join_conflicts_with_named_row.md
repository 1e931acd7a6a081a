# A subquery failed if it held a metric with and without its name

**Found by.** An independent test of 2e06d32e, with random queries on real processes. No release has the bug.

**How it showed.** With `X = {__name__=~"old|new"}`, a range query of `absent_over_time((X > 5 or 0 * X)[10m:1m])` got 422 for equal label sets. 0.5.0 answers with nothing.

**Cause.** `SeriesParts` computed a result for the part whose name was due to go. The function then dropped the name of the named row too, and the two results clashed.

**Fix.** 8a065688. If the function drops names, `SeriesParts` leaves alone a group with such a part, and the two rows are joined by name before the function.

**Test.** `AnswersTest.aSubqueryMayHoldAMetricWithAndWithoutItsName`. Both cases fail without the fix. With only [the limit to named metrics](subquery_joins_distinct_metrics.md), `X = (old or new)` still fails.

**Cost.** One more pass over the rows. Not measured.

**What is left.** In such a group, different metrics stay apart, as they did before 2e06d32e. That holds for the whole range, so [a step can differ from the instant query](subquery_step_differs_from_instant.md).
