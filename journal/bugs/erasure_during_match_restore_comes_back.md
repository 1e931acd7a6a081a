# A restore silently undid an erasure that was made while it ran

**Found by** an independent test of backups of 0.9.0.

**How it showed.** A customer was erased while `restore --match` waited for a file. It then wrote their 100 points back, and exited with 0. A whole restore had the same gap.

**Cause.** A restore read the audit once, before it copied.

**Fix.** It reads the audit again at its end. A whole restore then stops before it makes the cluster, if there is a new erasure. `--match` searches the backup for what any new delete takes, and exits with 1 and the names. Any delete counts there, since its purge may come after the restore. That costs a second read of the audit, and a search only if it has grown.

**What is left.** After `--match` those points [show until the operator repeats the delete](erasure_during_match_restore_shows.md). A restore that is killed does not look. One that fails partway [does](stopped_restore_hides_undone_erasure.md).

**Not chosen.** Repeating the delete unasked would take what others have written since. Having gateways refuse a batch from before the latest delete would stop every restore in a cluster that deletes often.

**Test.** `OtherClustersErasuresTest.anErasureDuringARestoreStopsIt` and `BackupScanTest.aDeleteOfItsPointsDuringARunIsNamed`.

An independent test erased during a whole restore. It stopped, and its repeat into the same store left the erasure out.
