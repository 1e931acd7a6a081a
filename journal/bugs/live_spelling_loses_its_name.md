# An OTLP series was forgotten while it was written, and then renamed

Found by an independent test of [spellings by series](../spellings-by-series.md) (39ae50c4). Among 34,000 other series, a second spelling overwrote a live sender's point, and after a flush the first sender was renamed.

**Cause.** A buffer notes a series' use only at its first row, so the region's memory turned over within one buffer.

**Fix.** [OTLP is no longer renamed](otlp_sender_upgrade_renames_series.md). The script still fails, since [the two now share a series](otlp_metric_names_merge.md), as in 0.7.0.

The same could happen to lines, until [files recorded spellings](../spellings-in-files.md).
