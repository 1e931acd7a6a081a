# A subquery joined different metrics that a filter left no common step

**Found by.** An independent test of 2e06d32e, on real processes. No release has the bug.

**How it showed.** Two counters report throughout, and one grows at a time. `sum(max_over_time((rate({site="s1"}[2m]) > 0)[55m:1m]))` was 5, where 0.5.0 gives 8. Prometheus 2.42 refuses the query.

**Cause.** `SeriesParts` judges overlap after the filter.

**Fix.** 8a065688. Rows are joined only if every selector in the subquery names one metric.

**Tried first.** Restoring push-down alone. With `or` or `label_replace` in the subquery it runs on the gateway anyway, and the sum was still 5.

**Test.** `AnswersTest.aSubqueryKeepsApartTheMetricsOfOneSelector`, in all three forms. Each fails without the fix.

**Cost.** [A renamed metric](subquery_over_renamed_metric.md) is split again.

**What is left.** Metrics that a query names and unites with `or` are joined even where Prometheus 2.42 refuses, as in `-(a or b)` or under a nested subquery. Such numbers can differ from those before 2e06d32e.
