# A prune failed a backup that overlapped it

**Found by.** An independent test of [the fix that brought it](erased_points_stay_in_target_staging.md), e0ac8349. 0.5.0 does not have it.

**How it showed.** On a slow directory, one run's `--keep` deleted another's upload that had lasted over 3 s. That run exited with 1, saying that a data file does not exist. Nothing was lost.

**Cause.** `DirectoryStore.clearUploads` cannot tell a slow upload from a broken one.

**Fix.** cfd49caf. The store says when an upload was cleared, and a backup or restore then checks its claim and stores the object again.

**Test.** `CopyBesideOthersTest.aBackupStoresAgainWhatAnotherRunHasCleared` and `DirectoryStoreTest.anUploadThatIsClearedWhileItIsWrittenSaysSo`, which fail without the fix.

**Cost.** That one upload is made twice.

**What failed, and what is left.** Repeating inside `DirectoryStore` was ruled out. A purge clears uploads too, and a stalled node would then store erased points after it.
