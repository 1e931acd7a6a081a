# A backup that failed had added one and deleted another

**Found by** an independent test of backups of 0.9.0.

**How it showed.** The bucket failed a deletion while `--keep 1` pruned. The run exited with 1, though backup 2 was added and backup 1 gone.

**Cause.** A failure of the pruning ended the command.

**Fix.** It is a warning, and the run reports its backup. The next run prunes what is left.

**Test.** `BackupCommandTest`.
