# An OTLP sender that changed only a spelling was renamed for good

Shown by an independent test of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. A sender changed a status code from "200" to 200, and went on as `queue::otlp_HASH`, which its alerts did not read.

**Cause.** A region cannot tell a changed sender from a second one. The author had seen this, and wrongly accepted it as a cost.

**Fix.** OTLP has no spellings any more. The [record](../spellings-by-series.md#otlp-built-and-taken-out) has the reasons.

**Cost.** Across requests, [names](otlp_metric_names_merge.md) and [attributes](known_otlp_resources_share_series.md) that become one overwrite each other, as in 0.7.0.

**Test.** `OtlpTest.aSeriesGoesOnHoweverItsSenderChangesItsSpelling`, and `ClashingNamesTest`.
