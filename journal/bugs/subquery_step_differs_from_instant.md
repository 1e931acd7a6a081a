# A step of a range query can differ from the instant query

**Fixed** in 0.7.0, where [a subquery drops names as a query does](../dropping-names.md). The rest describes 0.6.0.

**Found by.** An independent test of 8a065688, with random queries on real processes.

**How it shows.** `sum(avg_over_time((errors > 100 or abs(errors) > 0 or 0 * requests)[9m30s:1m]))` is 3 at an instant, and 6 at the same step of a range that holds a spike 45 minutes earlier.
Before 2e06d32e both were the wrong 6. One of 2,310 random range queries had such a step.

**Cause.** `SeriesParts.leaveOutPartsOfNamedRows`, which [prevents a clash](subquery_join_conflicts_with_named_row.md), judges the whole range and not each window.

**What a fix needs.** To leave out only the windows in which the named row has a value. Not tried: both earlier changes to the join broke other queries, and no time was left to test a third.

**Test.** The script `subquery_step_differs_from_instant`, which is expected to fail.
