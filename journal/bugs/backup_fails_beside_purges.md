# A backup could not succeed beside constant purges

The fix for [backup_never_ends](backup_never_ends.md) left it: such a backup failed with a reason, and the cluster had no new backup.

**Cause.** An operator's purge overruled every hold. If purges replace a file more often than it can be copied, one of the two has to wait.

**Fix.** A region that purges have overtaken three times gets a *firm* hold, from format level 5. A purge rewrites the files as before, but keeps the replaced ones until the region is copied, and `waiting_for` says so.
It waits 10 minutes at most, however often the hold is renewed, so a `backup` token cannot keep an erasure from ending.

**Tests.** `CopyBesideOthersTest.aBackupThatPurgesKeepOvertakingHasThemWait` and `ErasureTest.aPurgeWaitsForAFirmHoldButNotForEver`.

**Cost.** Beside such a backup, `delete --purge` waits for one region's copy. If the backup is killed then, it waits up to 10 minutes.

**Not chosen.** Firm holds from the start would let any slow backup hold up a single urgent erasure. A gateway that keeps a whole file for its reader saves that file, but not the manifest's others.

**What is left.** A region whose replaced files take over 10 minutes to copy can still be overtaken each time. Copied files are kept, so each attempt needs only those that have changed. `purge_overrules_slow_backup` shows one such overtaking, with a clock that leaps.
