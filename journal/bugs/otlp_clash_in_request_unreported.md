# Two OTLP spellings in one request were no longer reported

Found by the author of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. With 40,000 other series between `jobs` and `jobs.total`, one overwrote the other under a plain 200. 0.7.0 had counted the point in `partialSuccess`.

**Cause.** The gateway trusted the region to keep both, but the region [forgets](spellings_cap_merges_series.md).

**Fix.** OTLP has [no spellings any more](otlp_sender_upgrade_renames_series.md), so replaced points are counted as in 0.7.0. That sees only equal times, within 4 MiB of rows.
So `OtlpNamesakes` also puts a warning into `partialSuccess` if two metrics of one service and scope get one name, among a request's first 131,072 names.

**Not chosen.** Refusing the second metric, whose labels may differ. Comparing across services, which would warn about every batch of a collector.

**Cost.** A look-up for each metric of a request, and three for a distribution. It was not measured.

**Test.** `OtlpTest.twoMetricsThatGetOneNameAreReportedHoweverFarApart`, and the two `…ReplacesIsReported`.
