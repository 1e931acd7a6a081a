# A deleted bucket's first point kept its labels

Found by an independent test of 0.7.0.

**How it showed.** A delete that began inside a series' first bucket was purged, but the series was still listed and stored.

**Cause.** Only a delete's end was widened to the bucket. The first value is stored at the first point's time, before the delete's start. Likewise, a delete that began after the last point spared the bucket.

**Fix.** From format level 5 a delete is marked `takesWholeBuckets`, in its tombstones and its audit line, and both ends are widened (8c21691e). [The design](../buckets-as-intervals.md) says why older ones are not.

**Test.** `WholeBucketsTest.aDeleteOfAnyOfItsMinutesLeavesNothingOfABucket`, which fails without the fix.

**Cost.** It starts at the finalize. Earlier deletes must be repeated, which removes what they left.
