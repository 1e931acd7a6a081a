# 0.5.0 restored a backup that it cannot read

**Found by** a review of [e830f3ce](../ha-pairs-at-read-time.md). 0.5.0's `restore` took a backup with an HA pair's marked keys. It made a store on which its own nodes may not start, and with `--match` it stopped partway on
"Invalid UTF-8".

**Cause.** A catalog names its format level, but 0.5.0 only copies that number.

**Fix.** From level 3 a catalog is `skerry-backup` 2, which differs only in its number. 0.5.0 now says that it "found skerry-backup version 2", and does nothing. Backups from before finalizing stay at version 1.

**Test.** `BackupVersionTest.theLastReleaseCanReadABackupOnlyUntilTheUpgradeIsFinalized` failed without the fix. Both kinds of restore were also run with 0.5.0's own program, before and after.

**Cost.** A new format version. 0.5.0 takes such a catalog for a damaged one where it lists or prunes backups. Its restore from a cluster's own store reads no catalog, so it still copies that, with its level.
