# An OTLP sender that became an HA pair was renamed

Found by an independent test of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. With the attribute `collector.replica`, a pair's points went to another name than its earlier points and its corrections.

**Cause.** The replica's label was no part of the series, but was part of its spelling.

**Fix, cost and test** are those of [the changed sender](otlp_sender_upgrade_renames_series.md).
