# A region that always had a merge due never purged

- **Found by:** An independent test of the storage engine.
- **How it showed:** Under a steady load a delete stayed `purging`, with no cause, until the load ended.
- **Cause:** A purge was planned only when no merge was.
- **Fix:** 081af9ba. A purge that waits gets every other rewrite of its region. Its listings also take turns with the janitor's deletions, which could starve them in the same way. `waiting_for` and the 504 name the regions, their nodes and their steps.
- **Test:** `PurgeTest.aRegionThatAlwaysHasAMergeDuePurges` and `ErasureTest.theListingNamesTheRegionThatAPurgeWaitsFor`. Seen to fail without the fix.
- **Cost:** Merges get half of the turns during a purge. `RegionProgress` and `DeleteList` each have a new field.

The test's first load, a flush every 20 ms on a store of 50 ms a call, outran the flushes themselves, and the purge was in its last step when the test's 20 s ended. Retention rules' rewrites, and those after a split that no purge waits for, still come after merges.
