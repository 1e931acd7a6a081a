# A subquery sees a renamed metric as two series

**Fixed** in 0.7.0, where [a subquery drops names as a query does](../dropping-names.md). The rest describes 0.6.0.

**Found by.** An independent test of queries, on real processes beside Prometheus 2.42.

**How it shows.** `old_v` is 0 and is then renamed `new_v`, which is 6. `min_over_time(abs({__name__=~"old_v|new_v"})[59m30s:1m]) > 0` gives 6, and Prometheus nothing.
Other forms get 422 for equal label sets. One selector with no exact metric name is enough, also on one side of `or`. `abs(old_v or new_v)` gives the right answer.

**Cause.** A row keeps a name that is due to go until the query ends, and a storage node runs the subquery on one stored series at a time.

**The attempt that failed.** 2e06d32e moved such subqueries to the gateway, and [joined the rows](subquery_over_or_of_two_metrics.md) there. The answer was then right, but
[modest queries failed](subquery_without_name_refused.md), and [metrics that were never one were joined](subquery_joins_distinct_metrics.md). Both are likelier than a subquery across a renaming, so 8a065688 undid that part.

**What a fix needs.** It must learn from the data which series differ only in name, keep the others on the nodes, and tell a renaming from a filter's gaps. Not tried.

**Test.** The script `subquery_over_renamed_metric`, which is expected to fail. It replaces three cases of `AnswersTest`.
