# A subquery saw metrics that had lost their names as separate series

**Found by.** An independent test of queries, on real processes beside Prometheus 2.42. It is what [an earlier fix](bug-subquery_over_or_splits_series.md) left.

**How it showed.** Wrong numbers with 200, in three forms. 0.5.0 has the bug too.

- Two metrics: `min_over_time((abs(errors) or 0 * requests)[1h:1m]) > 0` fired, though half of the hour was 0.
- A side with no name beside one whose name is due to go: `sum(changes((sum without (q) (n) > 0 or -n)[5m:30s]))` gave 80 for 96.
- A renamed metric, pushed down: `min_over_time(abs({__name__=~"old|new"})[1h:1m])`.

**Cause.** A row keeps a name that is due to go until the query ends. The subquery's function ran on each row, where Prometheus has one series.

**Fix.** 2e06d32e. `SeriesParts` joins rows that differ only in such names, in each window that holds several of them and no time at which two have a value.
A subquery is not pushed onto a fragment that drops names and has no exact metric name. No type that travels to storage nodes changed.

**Test.** `AnswersTest.aSubqueryJoinsMetricsThatHaveLostTheirNames` and `anOverlapKeepsMetricsApartOnlyInTheWindowsThatHoldIt`, plainly and pushed down.
All nine cases fail without the fix. Random queries beside Prometheus 2.42, on real processes:

| Queries | | Asked | Other numbers | Only Skerry fails | Only Prometheus fails |
| --- | --- | --: | --: | --: | --: |
| `or` of one metric | Before | 1,861 | 62 | 123 | 182 |
| | After | 1,414 | 0 | 0 | 137 |
| `or` of any two metrics | Before | 1,289 | 97 | 201 | 79 |
| | After | 1,437 | 0 | 0 | 91 |
| Of every kind | Before | 1,517 | 0 | 0 | 0 |
| | After | 1,428 | 0 | 0 | 0 |

**Cost.** `max_over_time(rate({job="a"}[5m])[1d:])` and the like now send every inner step of every series to the gateway, at 8 bytes of query memory each.
A large one that ran on the nodes can get 422. An exact metric name keeps the push-down. Time was not measured.

**What is left.** Skerry still answers some queries that a default Prometheus refuses for equal label sets, because it drops names late. The manual lists that difference.

**Not chosen.** Joining only rows that overlap nowhere: a step of a range query would then differ from the instant query. Failing on an overlap, as Prometheus does:
`sum(max_over_time(rate({job="a"}[5m])[1h:]))` works today. Joining on the nodes: those of 0.5.0 would not.
