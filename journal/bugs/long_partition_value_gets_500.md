# A very long value of a partition label got 500

**Found by.** An independent test of files and reads, on real processes.

**How it showed.** With `--partition-by site`, a selector with a `site` of 20,000 bytes got 500 from queries, look-ups, exports and deletes.

**Cause.** The value was hashed as a stored key, whose lengths take at most two bytes.

**Fix.** ce53adea. A selector with such a value is not narrowed to regions, so it gets the answer for its other values. `/admin/locate` hashed in the same way, and now answers 400.

**Test.** `ClusterReadTest.aPartitionValueThatNoKeyCanHoldSelectsNothing`. It fails without the fix. The change to `/admin/locate` has no test.

**Cost.** Such a read or delete goes to every region.
