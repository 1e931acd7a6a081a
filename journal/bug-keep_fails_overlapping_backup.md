# Open: a prune fails a backup that overlaps it

Found by an independent test of [the fix that brought it](bug-erased_points_stay_in_target_staging.md), e0ac8349. 0.5.0 does not have it.

**How it shows.** On a slow directory, one run's `--keep` deletes another's upload that has lasted over 3 s. That run exits with 1, saying that a data file does not exist. Nothing is lost.

**Cause.** `DirectoryStore.clearUploads` cannot tell a slow upload from a broken one.

**To try.** Have `put` write again when its upload has vanished, but not for a deposed leader during a purge, whose upload must fail. The fix was kept, since without it erased points stayed in the target.
