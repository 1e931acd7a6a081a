# OTLP spellings made any number of series under a limit

Found by the author of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. `grid.load`, `grid..load` and so on each made a series, past a limit of 10.

**Cause.** A limit goes by the name as sent, and only the region knows that a spelling becomes a series. OTLP had any number of spellings.

**Fix.** OTLP has [no spellings any more](otlp_sender_upgrade_renames_series.md). A line's name has one for each underscore, and [those are still not counted](line_spellings_pass_series_limit.md).

**Test.** `OtlpTest.aSeriesGoesOnHoweverItsSenderChangesItsSpelling`.
