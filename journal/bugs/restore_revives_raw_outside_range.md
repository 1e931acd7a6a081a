# A restore wrote a raw series' points outside its range

Found by an independent test of [the fix for cut buckets](raw_backup_restores_part_of_bucket.md), which caused it. No release has it.

**How it showed.** A restore of one hour wrote a whole day of a raw metric, since another metric had daily rollups.

**Cause.** The range grew for the whole selection, where a delete's grows for each series.

**Fix.** Outside the range, a series gets only the rest of the buckets that its own rules allow (`RestoredRange`).

**Test.** `RollupsTest.dashboardsOutliveTheRawPoints` restores ten minutes of a meter with both kinds of metric.
