# One lost table stopped a region

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** The store lost one `.table`, and writes went on. After the next failover nothing could be read, and the only way on gave those writes up.

**Cause.** The table was stored once.

**Fix.** b5f0dcf1. From format level 5 each segment is stored twice. A copy that a load or a sweep finds lost is made again at the next flush.

**Test.** `TableTest.eitherCopyOfATableWillDoAndTheNextFlushMakesAnother`, `aDamagedCopyIsReplaced` and `aTableGetsItsSecondCopyAtTheFirstFlushAfterTheFinalize`.

**Cost.** A second put for each segment.

**What is left.** The loss of both copies still stops the region, and `status` then says so.
