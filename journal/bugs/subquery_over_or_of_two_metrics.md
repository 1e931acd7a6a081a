# A subquery saw metrics that had lost their names as separate series

**Found by.** An independent test of queries, on real processes beside Prometheus 2.42. It is what [an earlier fix](subquery_over_or_splits_series.md) left.

**How it showed.** Wrong numbers with 200, in three forms. 0.5.0 has the bug too.

- Two metrics: `min_over_time((abs(errors) or 0 * requests)[1h:1m]) > 0` fired, though half of the hour was 0.
- A side with no name beside one whose name is due to go: `sum(changes((sum without (q) (n) > 0 or -n)[5m:30s]))` gave 80 for 96.
- A renamed metric, pushed down: `min_over_time(abs({__name__=~"old|new"})[1h:1m])`.

**Cause.** A row keeps a name that is due to go until the query ends. The subquery's function ran on each row, where Prometheus has one series.

**Fix.** 2e06d32e. `SeriesParts` joins rows that differ only in such names, in each window that holds several of them and no time at which two have a value.
It also ended push-down for selectors with no exact metric name. That and the join caused three bugs: [refusals](subquery_without_name_refused.md), [wrong joins](subquery_joins_distinct_metrics.md) and
[a clash](subquery_join_conflicts_with_named_row.md). Since 8a065688 the join needs every selector in the subquery to name one metric, and since 4bbe8ca2 every selector in [those around it](subquery_nested_join_splits_series.md). No type that travels to storage nodes changed.

**Test.** `AnswersTest.aSubqueryJoinsMetricsThatHaveLostTheirNames` and `anOverlapKeepsMetricsApartOnlyInTheWindowsThatHoldIt`, plainly and pushed down.
The nine cases of 2e06d32e failed without it. Random queries beside Prometheus 2.42, on real processes, before and after that commit:

| Queries | | Asked | Other numbers | Only Skerry fails | Only Prometheus fails |
| --- | --- | --: | --: | --: | --: |
| `or` of one metric | Before | 1,861 | 62 | 123 | 182 |
| | After | 1,414 | 0 | 0 | 137 |
| `or` of any two metrics | Before | 1,289 | 97 | 201 | 79 |
| | After | 1,437 | 0 | 0 | 91 |
| Of every kind | Before | 1,517 | 0 | 0 | 0 |
| | After | 1,428 | 0 | 0 | 0 |

After 8a065688, Prometheus answered 3,392 more random queries. Against the code before 2e06d32e, 203 became right and none became wrong or failed. 45 stayed wrong and 146 stayed refused.

**Cost.** A hash table on the gateway, passes that count each part's values, and one more run of the function and row of results for each joined series.
That can [double the time](subquery_join_needs_more_memory.md), and take [half as much memory again](subquery_join_keeps_third_row.md).

**What is left.** The third form is [open](subquery_over_renamed_metric.md). Skerry still answers some queries that a default Prometheus refuses for equal label sets, because it drops names late. The manual lists that difference.

**Not chosen.** Joining only rows that overlap nowhere: a step of a range query would then differ from the instant query. Failing on an overlap, as Prometheus does:
`sum(max_over_time(rate({job="a"}[5m])[1h:]))` works today. Joining on the nodes: those of 0.5.0 would not.
