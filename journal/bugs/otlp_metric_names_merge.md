# The OTLP counters `jobs` and `jobs.total` were one series

Found by an independent test of the manual's caveats. In two requests 1000 overwrote 5. In one request, a millisecond apart, `increase` gave 10,055 for 20. All got a plain 200.

**Cause.** OpenTelemetry's rules for Prometheus give both one name, and nothing kept the original.

**Still open.** A request that has both now [gets a warning](otlp_clash_in_request_unreported.md), whatever their times. They still share a series, and across requests nothing says so.

**What failed.** 39ae50c4 had regions rename the second, and the script held. But it [renamed lone senders](otlp_sender_upgrade_renames_series.md) too, which is plainer use, and was taken out. The [record](../spellings-by-series.md#otlp-built-and-taken-out) has three narrower designs.

**Test.** The script `otlp_metric_names_merge`.
