# A restore flattened rollups that were hidden when their backup was made

**Found by** an independent test of rollups of 0.9.0.

**How it showed.** A backup ran in the grace of a rule's end. `restore --match` later exited with 0, and the day had 240 of its 14,400 Wh.

**Cause.** The search for buckets went by the backup's visible cutoffs, though the restore also reads what was hidden.

**Fix.** It goes by `RolledUpTimes.withHidden`.

**Test.** `MatchRestoreTest.bucketsThatAreHiddenInTheirGraceAreNeitherCutNorFlattened`.
