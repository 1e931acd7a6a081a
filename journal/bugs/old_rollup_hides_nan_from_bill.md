# A bucket of 0.9.0 hid a NaN from a bill

Found by an independent test of the fix for [rollups with a NaN](rollup_changes_bill_with_nan_or_restart.md), which had left stored buckets as they were.

**How it showed.** A withheld day was billed as 1,420 kWh after the upgrade, and its NaN hid a fall.

**Cause.** `consumption` read a bucket's ends and falls. Only its sum shows a NaN within it.

**Fix.** It reads the sum too, and gives NaN if that is NaN. So a new bucket's later NaNs count as well.

**Cost.** Functions of counters read five columns of a rollup for four. That was not measured. An anchored `increase` can still refuse a restart in an old bucket.

**Test.** `RollupReadsTest.aNanThatOnlyABucketsSumShowsWithholdsTheBill`.
