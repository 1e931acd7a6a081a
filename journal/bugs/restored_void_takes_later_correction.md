# A restored void took a later correction

**Found by** an independent test of the upgrade of 0.9.0.

**How it showed.** In 0.8.0 a replica had replaced a point without the label. That time was corrected to 77 after the backup. `restore --match` removed the 77.

**Cause.** The backup has a void in the loser's key, and an import stores a void as that key's last write.

**Fix.** For a series with such voids, `RestoredVoids` exports `{replica=""}` at those times, and leaves out each void where the cluster has a point. With a token that cannot read, it leaves them all out. That costs one export for each part of such a series. Only data from before format level 6 has them.

**Not chosen.** Never sending those voids: the replica's sample [can then be taken for a twin](../rank-of-copies.md). A write that yields to any other would need a second rule within one key, in every buffer and merge.

**What is left.** A correction that is written between the look and the import is replaced, as it would be by any restored point. `skerry import` stores a void as it stores a value.

**Test.** `MatchRestoreTest.aVoidInTheBackupReplacesNoLaterCorrection`.

An independent check found the adapted script as strict: it only adds the step through a finalized 0.9.0, and must start on 0.8.0. It held, but [a correction beside the restore](restored_void_takes_racing_correction.md) is still lost.
