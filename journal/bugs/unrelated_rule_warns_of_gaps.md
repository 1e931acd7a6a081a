# A rule for another metric passed for a longer period

**Found by** an independent test of suspected bugs. After a second rule was added, every query of old times warned of missing points.

**Cause.** A new rule was compared with the shortest of all rules, even those that share no series with it.

**Fix.** It is compared with the default, and the rules that [may share one](other_metrics_rule_keeps_times_closed.md). After a real lengthening the warning is still for all series.

**Test.** `RollupRulesTest.aRuleForAnotherMetricLengthensNothing`.
