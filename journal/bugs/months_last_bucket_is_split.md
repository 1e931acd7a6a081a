# A month's last bucket showed as two

Found by an independent test of 0.7.0.

**How it showed.** It exported as two points, and after a delete of one reading its sum was 1.

**Cause.** A bucket includes its end, and a month its start. So the reading at midnight is stored apart from its bucket.

**Fix.** It still is. But an export gives one point for all of a bucket's pieces, and a delete takes them all (8c21691e). The delete does so from the finalize.

**Test.** `WholeBucketsTest.aMonthsLastBucketIsOne`, which fails without the fix.

**Cost.** An export no longer shows an extreme value from the middle of a bucket.

**Dropped.** Rewriting through the bucket's end would put one bucket's columns into two months' files, and mend nothing that is stored.
