# A delete that was purged during a copy was never applied

**Found by.** An independent test of the object store, on real processes.

**How it showed.** A customer was deleted and purged while a restore copied a running cluster, or while a backup ran. The new cluster listed the delete as `purged` and showed the series of the regions that were copied early, for good.

**Cause.** The restore passed over purged deletes, as a purge leaves no older manifest. A copy does. The settings have no selectors of a purged delete, and a restore from a cluster read the audit only before it copied. For that reason it also missed a delete that was made during it and had left the list of 100.

**Fix.** cfd49caf. Each delete that had not finished when the copy began, and is purged in the copied settings, is taken from the audit. A restore from a cluster reads the audit again after the settings. `restore --match` shares the code, and backups that exist already need no change.

**Test.** `CopyBesideOthersTest.aDeleteThatIsPurgedDuringTheCopyCoversWhatWasCopiedBefore` and `aDeleteThatLeavesTheListDuringARestoreCoversWhatWasCopiedBefore`, which fail without the fix.

**Cost.** A second read of the audit. If there is such a delete, the restore looks into every file's index for the label values, and the new cluster purges again.

**What failed, and what is left.** Copying the early regions again was ruled out: it mends no existing backup, and need not end. A delete with no audit line cannot be recovered so, if it is both made and purged during the copy. That is one made under 0.4.0, or one that the controller makes of expired points.
