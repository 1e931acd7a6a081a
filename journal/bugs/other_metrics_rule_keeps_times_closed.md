# Open: another metric's rule keeps rolled-up times closed

Found by an independent test of the fix for [spelling_rule_reopens_buckets](spelling_rule_reopens_buckets.md). 0.7.0 refuses the same write.

**How it showed.** Rollups of `{__name__=~"meter_.+"}` had expired. Their times stayed closed, because a longer rule for `billing_total` had been added.

**Cause.** Since 52e6ef12 a pattern on the metric's name counts as overlapping every named rule, as it might match a second spelling. That was kept, since the bug before lost writes.

**Test.** The script `other_metrics_rule_keeps_times_closed`, which is expected to fail. No fix has been tried.
