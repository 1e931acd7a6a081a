# Rollups changed a bill with a NaN, and refused a restart

Found by an independent test of bills in 0.9.0.

**How it showed.** A withheld day became 1,440 kWh, and an anchored `increase` of 1,439 became 422.

**Cause.** A bucket shows neither a NaN inside it nor where a fall ended.

**Fix.** A bucket is written in pieces, as around extreme values: after its first NaN, and at a restart that is its only fall. The format is the same.

**Cost.** One more summary for such a bucket. Buckets that 0.9.0 made stay as they are, and one with several falls still gets 422 from an anchored `increase` of a day or more.

**Not taken.** Parting at every fall or NaN would leave a gauge nearly raw. These were argued, not built.

**Test.** `RollupReadsTest.aNanOrARestartInsideABucketChangesNoBill`.

An independent test compared 548,800 answers for 400 counters with NaNs and restarts: raw, at 15m, rolled on to 1h, and imported. None differed. It also [mended bills from 0.9.0's buckets](old_rollup_hides_nan_from_bill.md).
