# A restore brought back texts that a rollup had dropped

Found by an independent test of [the restore of rollups](restore_match_refused_for_rollups.md), which caused it. No release has it.

**How it showed.** After `restore --match` from a backup that was older than the rollup, 180 dropped texts showed again.

**Cause.** Rolled-up times took all the backup's raw points, and compaction does not come back to those times.

**Fix.** The restore leaves out the texts before the time up to which compaction rolls their series up, and prints their number. That time lies past the grace, unlike that of [the first try](restore_drops_shown_texts.md).

**Cost.** A text that is due is left out even if compaction has yet to reach it.
Only the rules in force count, since the settings do not tell whether compaction ran under a former one. So once retention keeps those raw times again, a restore brings their texts back, as it does expired points.

**Test.** `MatchRestoreTest.textsThatARollupDroppedStayAway` failed without the fix: "expected: 0 but was: 180".
