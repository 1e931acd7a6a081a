# The OTLP counters `jobs` and `jobs.total` were one series

This describes 0.8.0. See [what 0.9.0 does](../otlp-names-as-sent.md).

Found by an independent test of the manual's caveats. In two requests 1000 overwrote 5. In one request, a millisecond apart, `increase` gave 10,055 for 20. All got a plain 200.

**Cause.** OpenTelemetry's rules for Prometheus give both one name, and nothing kept the original.

**Still open.** A request that has both now [gets a warning](otlp_clash_in_request_unreported.md), whatever their times. They still share a series, and across requests nothing says so.

**What failed.** 39ae50c4 had regions rename the second, and the script held. But it [renamed lone senders](otlp_sender_upgrade_renames_series.md) too, which is plainer use, and was taken out. The [record](../spellings-by-series.md#otlp-built-and-taken-out) has three narrower designs.

**No way of storing is right.** Two histories send the same two requests: `jobs` is 5, and then `jobs.total` is 1000, with the same labels and time.

| History | What must be stored |
| --- | --- |
| One process has both counters, and a collector's batches part between them | Two series |
| A sender has renamed its counter, as OpenTelemetry's conventions ask, and corrects its last point | One series, with 1000 |

With a later time for the second point it is the same: two series, or one that goes on. So a region that [knows each series' spelling exactly](../spellings-in-files.md) is no better off.
A warning would suit both. But only the region knows of the first request, and it acknowledges before it applies, and in a failover before it has read its log. A gateway's own memory [was tried](known_measurement_and_field_clash.md).

**Why lines' mechanism does not carry over.** This was argued, not built. A file's record could hold a hash of OTLP's names. But to InfluxDB two spellings are always two series, so renaming is always right for lines.
To Prometheus two OTLP spellings are one series, and senders rely on that. Renaming only the points of equal times does not help either. A batch that is resent through a collector with the newer spelling would count twice, and counters a millisecond apart would still interleave.

**Test.** The script `otlp_metric_names_merge`.
