# A backup took an older manifest for the newest

**Found by.** Reading, as what [an earlier fix](backup_omits_region_without_manifest.md) had left. The author of that fix then showed it on real processes.

**How it showed.** A region flushed twice, and the store lost the second manifest. `backup` exited with 0, and its restore had 20 of 40 series.

**Cause.** The replaced manifest stays for `--deletion-delay`, and only the log knows that there was a later one.

**Fix.** c9b7b591. The controller already reads each region's checkpoint for the flush that begins a backup. `POST /admin/flush?manifests=true` now returns their keys, and the run fails unless it finds each
or a later one, in the region or its children.

**Test.** `BackupTest.aLostManifestThatNoBackupHasFailsOneThoughItsPredecessorIsThere` failed without the check. `BackupCareTest.aBackupFailsIfTheStoreHasFallenBackToAnOlderManifest` covers the command, and was run only with the fix.
A trial build that gave these keys to the backups of `CROSSED_CHORES` raised no false alarm in 82 backups.

**Cost.** A field in the request and a kind of reply, which is sent only when asked for. Through a gateway or controller of 0.5.0 the backup runs without the check.

**What it left.** A restore from a cluster's own store has no log to ask, and took the older manifest until [a later fix](own_store_restore_takes_older_manifest.md).
