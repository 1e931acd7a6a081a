# A twin in a missing file outlived its delete

**Found by** an independent test of the fixes for HA pairs. 0.7.0 has it too.

**Cause.** The [search](pair_twin_uncovered.md) tried a damaged file once, and then went on without it.

**Fix.** That exception is gone, so the delete waits for the file, as one by replica does.
Adding the tombstone at once and searching later was set aside: the twin would show from the file's return until the search.

**Cost.** Later deletes wait behind it. So that a file which is lost for good cannot stop them for ever, the search is dropped once a later delete with the same selectors covers all that it would read.

**Tests.** `PairsTest.aTwinInAMissingFileGoesWithItsDelete` and `aWiderDeleteFreesOneThatWaitsForALostFile`.
