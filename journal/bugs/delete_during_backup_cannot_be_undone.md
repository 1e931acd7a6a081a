# A delete during a backup could not be undone from it

**Found by** an independent test of backups of 0.9.0.

**How it showed.** A wrong delete came after the backup had copied the region. `--match` restored 0 points, and a whole restore asked nothing and lacked them.

**Cause.** A backup stores the settings as of its end, and a restore applied every delete that they list.

**Fix.** Every delete that had not finished when the copy began counts as a later one. If it is undone, it is left out of the manifests that lack it, and out of the new cluster's audit.

**What is left.** A region that was copied after the delete has its tombstone, and a merge may already have dropped the points. The restore warns that those need an earlier backup.

**Test.** `OtherClustersErasuresTest.aDeleteThatWasUnfinishedWhenTheBackupBeganIsALaterOne`.

An independent test showed [what is left](delete_during_backup_is_undone_in_part.md), with its warning.
