# A rate that began with an extreme value lost its resets

An independent test of 0.7.0 suspected it, and a test of the engine showed it.

**How it showed.** With 1e300 as the first value, `increase` gave 48.8 from raw points and 0 from rollups.

**Cause.** The buckets' resets were added while the sum still held -1e300, and were rounded away.

**Fix.** They are added last.

**Test.** `WholeBucketsTest.anExtremeFirstValueSwallowsNoLaterReset`, which fails without the fix.

**Cost.** None.

**Left.** By reading, a first value that is huge but under 1e290 shares a bucket with the later resets, and still rounds them away. The raw answer is rounded too: it has lost the last value.
