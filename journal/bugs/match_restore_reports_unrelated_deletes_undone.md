# `restore --match` reported deletes that it had not undone

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Two metrics were deleted, and one restored. The command said that the points of both deletes were back.

**Cause.** It listed every delete since the backup, as a whole restore does.

**Fix.** `UndoneDeletes` unmasks those deletes with the restored series' labels, and lists the ones that cover a restored point.

**Test.** `BackupScanTest.onlyADeleteThatCoversARestoredPointIsUndone`.

**Cost.** Up to 8 MiB of heap, and a match of each restored series against each later delete whose label values have been seen.
