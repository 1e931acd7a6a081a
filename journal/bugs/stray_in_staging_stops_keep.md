# A file server's folder among the uploads failed every prune

Found by an independent test of [the fix that brought it](erased_points_stay_in_target_staging.md), e0ac8349. Another had read the same of purges. No release had it.

**How it showed.** With a folder such as `@eaDir` in a target's `.staging`, `backup --keep` exited with 1 and pruned nothing.

**Cause.** `clearUploads` deleted all that it found there, and failed on what it could not.

**Fix** (4b748ff3). It leaves folders and hidden files alone. An upload is neither.

**Test.** `DirectoryStoreTest.clearingUploadsLeavesOtherProgramsFilesAlone`, which fails without the fix.

**Cost.** None.
