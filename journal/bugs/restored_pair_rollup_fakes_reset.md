# A pair's restored rollups faked a reset

Found by an independent test of [the restore of rollups](restore_match_refused_for_rollups.md), which caused it. No release has it.

**How it showed.** With clocks 50 s apart, an increase of 3,600 was 109,034 after a delete and a restore.

**Cause.** Such a pair has one set of buckets for readers of counters, and one for the rest. The restore read the second, and stored it for all. That had been accepted, since raw points come back so too.

**Fix.** A restore copies every stored piece, single points too, each with its readers.

**Test.** `RollupsTest.dashboardsOutliveTheRawPoints` restores a skewed pair.
