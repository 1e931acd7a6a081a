# A subquery's join can need three rows for two

**Fixed** in 0.7.0, where [a subquery drops names as a query does](../dropping-names.md). The rest describes 0.6.0.

**Found by.** Reading, in an independent test of 8a065688, and then shown on real processes. It is what [a fix](subquery_join_needs_more_memory.md) left of a regression of 2e06d32e.

**How it shows.** `max(max_over_time((max_over_time(errors[1h]) > 0 or max_over_time(requests[1h]))[1h:5m]))` over 2,200 devices, for a day by 15 s, gets 422 for its 256 MiB
if the errors end at midday. 0.5.0 answers it. So does this release, by 30 s.

**Cause.** Each part keeps its name in the windows that it has to itself, and the joined windows have none. Each of the three takes a row with every step.

**Why the join stays.** Without it such subqueries give [wrong numbers](subquery_over_or_of_two_metrics.md) with 200, which is worse than a refusal.

**What a fix needs.** One row for all windows in which the parts do not overlap. That changes which names later operators see. Not tried.

**Test.** The script `subquery_join_keeps_third_row`, which is expected to fail.

**A wrong guess.** The script's first form did not show the bug: its errors had gaps in every window, so they never had one to themselves.
