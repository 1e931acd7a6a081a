# The OTLP counters `jobs` and `jobs.total` were one series

Found by an independent test of the manual's caveats. In two requests 1000 overwrote 5. In one request, a millisecond apart, `increase` gave 10,055 for 20. All got a plain 200.

**Cause.** OpenTelemetry's rules for Prometheus give both one name, and nothing kept the original.

**Fix.** From the finalize, a schema has a hash of how each series was sent, and the region [treats it as a line's spelling](../spellings-by-series.md#otlp). The second is stored as `jobs_total::otlp_HASH`, and `status` says so.

**Not chosen.** Reporting the clash within a request. That keeps neither value apart, and sees nothing across requests.

**What remains.** A region remembers OTLP's series while they are in use. If over 16,384 others reach it between the two spellings, they share a series.

**Cost.** Four bytes for each name of a schema, and a look-up for each series in each buffer. A sender that changes only a spelling is renamed.

**Test.** `OtlpTest.namesKeysAndTypesThatBecomeOneHaveTheirOwnSpellings` and `ClashingNamesTest`.
