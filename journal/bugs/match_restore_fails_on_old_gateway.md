# The new `restore --match` failed on a gateway of 0.7.0

Found by an independent test of the fix for [match_restore_mixes_spellings](match_restore_mixes_spellings.md) (3c2ebdab), which caused it. No release had it. The command exited with 1 for a line's series with two underscores in its name.

**Cause.** Its lines stated spellings, which that gateway refuses.

**Fix.** It states them only if the receiver is at level 5.

**Not chosen.** Going by the backup's level would let a backup of 0.7.0 mix spellings in a finalized cluster.

**Test.** `SavedClusterTest.beforeTheFinalizeARestoreStatesNoSpellings`.
