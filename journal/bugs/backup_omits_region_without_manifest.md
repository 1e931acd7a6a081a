# A backup left out a region whose manifest was lost

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** One region's manifest was removed from the store. `backup --keep 1` said "4 of 4 regions" and pruned the last good copy, `--verify` said whole, and the restore had
30 of 40 series. A restore from the cluster's own store did the same.

**Cause.** `Copier` took a region with no manifest for one that had never flushed.

**Fix.** 2aee8096. There are two witnesses. A `Census`, taken before the backup's flush, notes the regions that have a manifest or a data file. After the flush each of them, and
each of their children, must have a manifest. And no region may have less than in the latest backup. Otherwise the run fails before it stores a catalog, so nothing is pruned. A restore from
a cluster's own store takes the census too, and needs `--accept-data-loss` to go on.

**Test.** `BackupTest.aRegionWhoseManifestIsLostFailsABackupAndARestore` and `aRegionThatHasLessThanInTheBackupBeforeFailsTheNext`. Both fail without the fix. Two older tests made an empty
region by deleting its manifest, which is this bug. One now deletes the files too, and the other stores an empty manifest.

**Cost.** One listing for each topic, and one for each region with no manifest. One lost manifest stops the backups of all regions until that region flushes again. A store whose cluster
stopped between a region's first file and its first manifest looks the same as one that lost the manifest, so its restore needs the option too.

**Why the census comes before the flush.** Afterwards, a region's first flush could be under way, with its file stored and its manifest not yet. The simulator's crossed chores back up
with no flush, and [met that case](first_flush_taken_for_lost_manifest.md).

**Not chosen.** Keeping the region's manifest from the backup before. The run would exit with 0 and lack acknowledged writes.

**What is left.** The loss goes unseen if the lost manifest was in no backup, and either its predecessor is still in the store or all the region's files are gone too. The log's
checkpoint shows both, and a backup [now asks for it](backup_takes_older_manifest.md).
