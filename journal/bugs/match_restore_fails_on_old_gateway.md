# Open: the new `restore --match` fails on a gateway of 0.7.0

Found by an independent test of the fix for [match_restore_mixes_spellings](match_restore_mixes_spellings.md) (3c2ebdab), which caused it. The command exits with 1 for a line's series with two underscores in its name. The command of 0.7.0 works, and so do new gateways before the finalize.

**Cause.** Its lines state spellings, which that gateway refuses.

**Left to try.** Stating them only if the receiver is at level 5. Going by the backup's level would let a backup of 0.7.0 mix spellings in a finalized cluster.
