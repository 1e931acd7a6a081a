# A restore that could not read the old store brought erased points back

**Found by.** The journal or the manual admitted it. An independent test showed it on real processes at 835166c9.

**How it showed.** A customer was erased after the latest backup, and the cluster's store was then moved away. The restore printed a warning and exited with 0, and the customer was readable.

**Cause.** A [choice](../restore-and-erasures.md#choices): a restore was to work when the store is lost, so `RestoreCommand` caught the failure. But an unmounted store looks the same as a lost one,
and only the operator knows which it is.

**Fix.** 2aee8096. Both kinds of restore stop before they write, and name `--erasures-from` and the new `--accept-unknown-erasures`. So does one that finds an audit page with no sound copy.

**Test.** `BackupCareTest.aRestoreThatCannotLearnOfErasuresStopsAndSaysWhatItNeeds`, which fails without the fix.

**Cost.** A script that restores after the store is lost, or on a machine that cannot reach it, needs one of the two options. So does any restore of a backup of 0.4.0, which does not say where its store is.

**Not chosen.** Having each purge write to the store of backups. The cluster neither knows those stores nor has their credentials.
