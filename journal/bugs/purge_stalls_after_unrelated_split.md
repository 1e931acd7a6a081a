# A purge waited after an unrelated split

Found by an independent test of erasure in 0.7.0.

**How it showed.** `delete --purge` waited out `--deletion-delay` after a region with settled history had split.

**Cause.** A purge ends with a sweep of every region for what former leaders have stored since. That sweep waited for all of a parent's objects but its shared files, so also for its volume.
The children's replaced manifests still named the volume. The delete had not reached those regions, so nothing hastened the manifests.

**Fix.** The late sweep waits only for an ancestor's objects that no stored manifest names. Where the delete did reach, the first sweep has seen the volume go.

**Test.** `ErasureTest.aPurgeDoesNotWaitForTheVolumeOfAnUnrelatedSplit`.

**Cost.** None.

**Not chosen.** Hastening those manifests would fail reads of regions that hold nothing of the delete.
