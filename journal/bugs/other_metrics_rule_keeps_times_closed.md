# Another metric's rule kept rolled-up times closed

**Found by** an independent test of the fix for [spelling_rule_reopens_buckets](spelling_rule_reopens_buckets.md). 0.7.0 refuses the same write.

**How it showed.** Rollups of `{__name__=~"meter_.+"}` had expired. Their times stayed closed, because a longer rule for `billing_total` had been added.
Reading found the same mistake in reads: a delete of `{__name__=~"node_.*",replica="a"}` got 400 for the rollups of any metric.

**Cause.** A pattern on the metric's name counted as meeting every rule, as it might match a second spelling.

**Fix.** A name has only one possible second spelling for each underscore, so `StoredNames` tries them all. Two patterns such as `meter_.+` and `node_.*` are compared by their prefixes. Any other two may still meet.

**Tests.** `RollupRulesTest.onlyALongerRuleThatMayShareASeriesKeepsExpiredRollupsClosed` and `aPatternForOtherMetricsMeetsNoRollups`.
