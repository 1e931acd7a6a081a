# A rollup ended a pair's series early

Found by an independent test of 0.7.0.

**How it showed.** One replica sent a stale marker just before a bucket's end. `up` at that end was 1 from raw points, and empty from rollups.

**Cause.** A marker is delayed only for readers of instants, and the rewrite read as one of sums.

**Fix.** It reads as one of instants. A marker that is delayed past the rewrite's end may lie in another month, so from format level 5 the column `ENDS` stores it as a distance, as `HIDES` does for samples.

**Test.** `WholeBucketsTest.aPairEndsWhenItsRawPointsDid`, which fails without the fix.

**Cost.** A pair with such a marker stores a second set of columns for counters. The fix starts at the finalize. At first it read as one of instants at level 4 too, and an independent test found that this lost a marker that was delayed past the rewrite's end.
