# `up` and `init` formatted a store of backups

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** After a cluster was lost, `skerry up --store BACKUPS` printed `ready`. Its first flush wrote `regions/R/1-1.data` over the backups' files of the same
name, and no backup restored any more.

**Cause.** `FormatOptions` took a store with no `cluster/spec` for an empty one. So it also formatted the target of an unfinished restore, and a cluster's store that had
lost only its spec. `backup` and `restore` each had a check of their own, and both let some such stores through.

**Fix.** 2aee8096. `Claims` decides for all four commands. It looks at the store's claim, and for the keys that Skerry makes, since earlier releases left no claim. Then it
stores `cluster/claims/1` by put-if-absent, so that of two commands that meet in an empty store only one gets it. A target of backups that has lost
`backup/cluster-id` is now known by its catalogs; before, any cluster could take it and prune it.

**Test.** `BackupCareTest.noClusterIsFormattedOverBackupsAnUnfinishedRestoreOrAnotherCluster`, `RestoreTargetTest.aClustersStoreThatHasLostItsSpecIsNoTarget` and
`BackupTest.aTargetThatHasLostItsOwnersNameStillRefusesAnotherCluster`. Each fails without the fix. The script ends with a restore whose cluster's store is gone, and now needs
[`--accept-unknown-erasures`](known_restore_brings_back_erased.md) there.

**Cost.** A new format, `skerry-claim` 1, which no node reads, so it does not wait for format level 3. It lies under `cluster/`, which existing bucket policies allow. The
commands of 0.5.0 ignore it, and can still do the damage.

**Not chosen.** Refusing any store that has a `log/` or `manifests/` folder. Other programs use those names, and the manual promises that their files are ignored.
