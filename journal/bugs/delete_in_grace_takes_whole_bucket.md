# A delete took the whole of a bucket that was hidden in its grace

**Found by** an independent test of rollups of 0.9.0.

**How it showed.** The rollups' period was shortened by mistake, five minutes were deleted, and the period was put back. The day's 14,400 Wh were gone for a delete of 50.

**Cause.** `BucketCuts` went by the visible cutoffs, and by the points that show.

**Fix.** Where a rule may hide a bound's bucket and still store it, it goes by the rules that are in their grace too, and by stored points. That listing gives only metric names. So at such a time a delete of raw series is also refused if a rule may roll up others of that metric which it selects.

**Test.** `MatchRestoreTest.bucketsThatAreHiddenInTheirGraceAreNeitherCutNorFlattened`.
