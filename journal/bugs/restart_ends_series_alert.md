# A gateway's restart ended the alert on new series

**Found by** an independent test of [the fix for left-out data](restarted_gateway_hides_left_out_data.md), which caused it. No release has it.

**How it showed.** `SkerrySeriesGrowing` was firing. The gateway restarted and counted a few new series, and the alert ended.

**Cause.** A young process's small count stood before `or`, and hid the larger `increase`. The first fix had taken that for an unavoidable cost.

**Fix.** Both rules take the larger of the two, as the finder proposed.

**Test.** `ExampleAlertsTest` has the case, which fails without the fix.
