# A purge after splits flooded the store

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain (a purge soon after splits, on a store of 100 calls/s).

**How it showed.** 7,400 calls in 110 s, and not done. With 128 regions it took 29,530 calls, against 1,666. Once the ancestors' files were gone it still took 7,270. Growth is quadratic, and 150 nodes get their 12,000 regions by splits.

**Cause.** In each purge sweep every region listed both folders of every ancestor (`SharedFiles.list`). While an ancestor held anything, each also listed and loaded every manifest of all its heirs.

**Fix.** Only an ancestor's first descendant sweeps it, as in routine sweeps. The same deletes reach all relatives, so that region always takes part. It reads each heir once for all its ancestors, and stops at the first manifest that is from before the purge.
That test also holds in the late sweep, where it replaces the rule that the last heir to finish counts the ancestors' files anew. A node runs four of a purge's sweeps at once.

The script's purge ends after 46 s and 3,510 calls, of which 1,345 are the puts of rewrites. One sweep at a time took 59 and 94 s. All ran on a very busy machine, where the control took 21 s and 844 calls. The listings grow as N log N.

**Cost.** If an old manifest lands after its region has finished, the first descendant waits until that region's ordinary sweep has deleted it.

**Test.** `SplitsAndTheStoreTest.aPurgeAfterSplitsMakesAFewCallsForEachRegion`. `LateUploadsTest` covers the late manifests.
