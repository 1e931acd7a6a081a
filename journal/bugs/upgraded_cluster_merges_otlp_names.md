# An upgraded cluster merged OTLP's names silently

Found by an independent test of the upgrade. `jobs` and `jobs.total` shared a series, and so did `meter.id` and `meter_id`, under plain 200s.

**Cause.** A cluster from before 0.9.0 keeps Prometheus' translation, which is not one to one.

**What is fixed.** Within a request, which is how one process sends both, a point in the series of an earlier metric is left out and counted. It used to replace that metric's point, or interleave with it.
And until the operator has chosen a naming, a request gets a warning if a name of it is not the one plain spelling of its translation. So of two names that meet, at least one is reported.

**Still open.** Across requests the two share a series, with that warning or by the operator's choice. `skerry otlp --names exact` ends it.

A name depends only on its request. So keeping two spellings apart moves or refuses one of them even where it is alone, and nearly always it is.

| Option | Against it |
| --- | --- |
| Rename the second in its region | [Built before](otlp_metric_names_merge.md). It silenced the alerts of senders that had changed a spelling |
| A label with the spelling, unless that is the plain one | `http.response.status_code` is not plain, so most series would begin anew at the finalize, and joins between metrics would match nothing. Argued, not built |
| Exact names from the finalize | Retention rules on the old names would let points expire early |
| No finalize without a choice | It stops clusters that never had OTLP, and no stored series says how it came |

**Cost.** Senders log that warning at each export until the choice is made. Under Prometheus' names each point costs a hash of its labels.

**Test.** `OtlpTest.aPointInTheSeriesOfAnEarlierMetricIsLeftOut` and `ExactNamesTest.untilANamingIsChosenNoTwoSpellingsShareASeriesUntold`. The script `prometheus_names_merge_across_requests` shows what is open.

An independent check found the earlier attempt real and the argument sound. A naming that depends on one request and keeps every lone sender's series must merge what it merges today, and one with a memory meets [two histories](otlp_metric_names_merge.md) with the same requests. It saw no fix, so this stays a loss.
An independent check found the adapted script unchanged but for its path through 0.9.0. It holds only by the warning, so it does not show a fix.
An independent check found `twoMetricsThatGetOneName…` as strict. `aPointInTheSeriesOfAnEarlierMetricIsLeftOut` did not say which point is kept, and now does.
