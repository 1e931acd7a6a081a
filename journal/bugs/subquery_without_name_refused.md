# Subqueries with no exact metric name got 422 or timed out

**Found by.** An independent test of 2e06d32e, on real processes. No release has the bug.

**How it showed.** `max(max_over_time(rate({job="a"}[1h])[30d:]))` over 1,000 series got 422, where it had taken 0.5 s. Others ran into the limit of 30 s.

**Cause.** [That fix](subquery_over_or_of_two_metrics.md) ended push-down for such a selector whatever the data, so the gateway held every inner step and worked on one thread.

**Fix.** 8a065688 pushes them down again.

**Test.** `AnswersTest.aSubqueryWithNoMetricNameRunsOnTheNodes`. It fails without the fix.

**Cost.** [A renamed metric](subquery_over_renamed_metric.md) is split again.
