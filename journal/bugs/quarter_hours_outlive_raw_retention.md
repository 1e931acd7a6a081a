# Quarter hours outlived their retention

Found by an independent test of 0.7.0.

**How it showed.** Under an hourly rollup, all 80 readings of a 15-minute meter still exported.

**Cause.** Up to four points were kept as they were, to save room.

**Fix.** Three or more are summarised, and an export gives one point a bucket (8c21691e). Two stay as they are, since a summary has the first and last anyway.

**Test.** `WholeBucketsTest.aFewReadingsAreSummarisedToo`, which fails without the fix.

**Cost.** By [the earlier figures](../rollups.md#cost), hourly buckets of such a meter take about three times the room of its raw points.

**Left.** The quarter hours that 0.7.0 kept stay in its files, and answer queries, until those are rolled up again, as to a coarser resolution. A summary of four points also tells much of them.
