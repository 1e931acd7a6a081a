# What an interrupted backup had copied stayed for good

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** A backup was interrupted, and a customer then erased. After three more backups with `--keep 1`, a file in the target still had the customer's labels and points.

**Cause.** A prune deleted only what a dropped catalog listed, since an unlisted file might belong to a run under way.

**Fix.** 2aee8096. A run lists the target's files and manifests before it chooses its own manifests. What was there then and is in no kept backup has been replaced in the cluster, so no later
run can want it. A run that began earlier finds the new catalog and starts again. No clock is needed. This also takes what a restarted region, a damaged catalog or an interrupted prune left.

**Test.** `BackupTest.pruningTakesWhatAnInterruptedBackupLeftButNothingOfOneUnderWay`, which fails without the fix.

**Cost.** Each run lists the whole target. Without `--keep` nothing is deleted, as before. What a run itself copies and abandons goes with the next run.

**Not chosen.** Having each run take the target over, as a restore does. A backup that lasts longer than the interval between two would then never finish.
