# A purge after splits flooded the store

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain (a purge soon after splits, on a store of 100 calls/s).

**How it showed.** 7,400 calls in 110 s, and not done. With 128 regions it took 29,530 calls, against 1,666. Once the ancestors' files were gone it still took 7,270. Growth is quadratic, and 150 nodes get their 12,000 regions by splits.

**Cause.** In each purge sweep every region listed both folders of every ancestor (`SharedFiles.list`). While an ancestor held anything, each also listed and loaded every manifest of all its heirs.

**Fix.** Only an ancestor's first descendant sweeps it, as in routine sweeps. The same deletes reach all relatives, so that region always takes part. It reads each heir once for all its ancestors, and stops at the first manifest that is from before the purge.
That test also holds in the late sweep, where it replaces the rule that the last heir to finish counts the ancestors' files anew. A node runs four of a purge's sweeps at once.

The script's purge ends after 46 s and 3,510 calls, of which 1,345 are the puts of rewrites. One sweep at a time took 59 and 94 s. All ran on a very busy machine, where the control took 21 s and 844 calls. The listings grow as N log N.
Later runs took 30 and 31 s. With two such clusters on two cores they took 48, 48, 62 and 73 s, so two missed the script's minute: the purge then also waits for the splits' own rewrites.

In one further run, beside a build and two other clusters, a storage node was called down as the purge came to the disks, and the command gave up. Its log was not kept, and six more runs did not show that again. It is unexplained.

**Cost.** If an old manifest lands after its region has finished, the first descendant waits until that region's ordinary sweep has deleted it.

**Test.** `SplitsAndTheStoreTest.aPurgeAfterSplitsMakesAFewCallsForEachRegion`. `LateUploadsTest` covers the late manifests.
