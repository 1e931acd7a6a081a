# `absent_over_time` refuses a nested subquery that 0.5.0 answers

**Fixed** in 0.7.0, where [a subquery drops names as a query does](../dropping-names.md). The rest describes 0.6.0.

Open. **Found by** an independent test with random queries.

**How it shows.** `absent_over_time(last_over_time((m > 2 or -m > 0)[5m:1m])[5m:1m])` gets 422 for "the same labelset". For a longer form, Prometheus 2.42 and 0.5.0 agreed on an answer.

**Cause,** by reading. It is planned as `present_over_time`, which drops names, and the planner refuses a metric that is there both with and without its name. That is right for the other functions.

**Not built.** Planning it with a function that keeps names. No fix was tried.

**Test.** The script of this name.
