# A subquery that joined, inside one that did not, split a series

**Found by.** An independent test of 8a065688, on real processes beside Prometheus 2.42. No release has the bug.

**How it showed.** With `X = (max_over_time((abs(errors) > 0 or 0 * requests)[4m30s:1m]) > 0 unless {__name__=~"maint_.*"} == 1)[59m30s:1m]`,
`sum(avg_over_time(X))` was 12 for 6, and `avg_over_time(X)` got 422. 0.5.0 answers both rightly.

**Cause.** The inner result has no name in the windows that `SeriesParts` joins, and keeps it in the others. The outer subquery has a selector with no exact name, so it did not join those two rows.

**Fix.** 4bbe8ca2, as the finder proposed. If such a selector keeps a subquery from joining, those inside it do not join either.

**Test.** `AnswersTest.aSubqueryInsideOneThatKeepsMetricsApartSplitsNoSeries`. All three cases fail without the fix.
Prometheus answered 5,134 random queries on real processes. Against the code before 2e06d32e, 459 became right, and no right answer changed. 54 stayed wrong and 145 stayed refused.
One that had been refused now differs from Prometheus, whose subquery there holds zeros that its filters exclude.

**Cost.** The inner subqueries see a series for each metric again, as in 0.5.0. That is part of [the open bug](subquery_over_renamed_metric.md) of such selectors.
