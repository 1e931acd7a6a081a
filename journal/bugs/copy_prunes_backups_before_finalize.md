# A copy pruned the original's backups

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** A copy of a cluster rehearsed the upgrade from 0.6.0 under the same paths. Its inherited job deleted the original's only backup.

**Cause.** A backup from before format level 4 has no [token](../backup-tokens.md), and any store passed for its source.

**Fix.** 5e5e52f6. The first backup after such a one needs `--moved-since`.

**Test.** `BackupVersionTest.aBackupThatLeftNoTokenIsFollowedOnlyOnTheOperatorsWord`.

**Cost.** A job whose latest backup is that old fails until the option is given once.

**Not built.** To require that no region is behind the backup would pass a copy that has flushed a few times, as the one in the script has.
