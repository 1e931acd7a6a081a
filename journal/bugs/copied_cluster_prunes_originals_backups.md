Superseded by [backup tokens](../backup-tokens.md).

# A copied cluster passed for the original, and pruned its backups

**Found by.** An independent test of the operator's tools, on real processes. 0.5.0 has it too.

**How it showed.** A stopped cluster was copied whole, and both ran. The copy was backed up with the original's `--to` and `--keep 1`. That exited with 0 and deleted the original's backup. A restore then gave the copy's points, and the original's next backup failed, saying that its store had lost a manifest.

**Cause.** A store of backups knew its cluster by the id alone, which a copy shares. So did `restore`: with `--match` into a copy it skipped the original's later erasures, and it took an old copy at the original's path for the store that was backed up.

**Fix.** 0e836c75. Nodes already tell copies apart by their starts, each with a random token that the store keeps for good. A backup now notes the log nodes' newest starts in `backup/starts`, and a cluster that lacks one is refused. A copy made since the latest backup has them all, and 0.5.0's backups note none. So if the latest backup names another store, that store's starts count too. A restore makes the same check, and treats a copy's erasures as another cluster's, or a purge in one would make erasures of the other's plain deletes.

**Not taken.** Refusing whenever the store that was backed up has another name and still holds the cluster. That refuses a second mount point, and a move that left the old objects behind. It also misses a copy under the same path on another machine.

**Left.** A copy made since the latest backup, whose original has not run again or cannot be read by the command, looks exactly like a move and is accepted. The original is then the one that is refused. A gateway of 0.5.0 serves no starts, so nothing is refused through it. [A later fix](fresh_copy_prunes_originals_backups.md) refuses every copy whose original can be read under another name.

**Test.** `CopiedClusterBackupTest`. Its cases of a refused copy and of a restore into a copy fail without the fix. The third moves a store in three ways, and passes with and without.

**Cost.** One small object in a store of backups, which earlier releases pass over, and a few reads for each log node in a backup or restore. The first backup after a move reads the old store, or tries to. A `backup` token may now read `incarnations/`. The write path is untouched.
