# Deletes hid a pair's sample outside their ranges

Found by an independent test that checked clients' records of moves, splits and deletes.

**How it showed.** Replica a had missed one scrape, and b's sample filled it. Two later ranges were deleted, with one scrape left between them. b's sample, in neither range, no longer showed. A fuzzer met it 10 times in 15,680 checks.

**Cause.** The interval at a sample is the median of four steps around it. The deletes turned two of them into holes, so the sample seemed to be within half an interval of a's scrape before it.

**Fix** (5f862b97, [narrowed](bug-pair_late_scrape_counted_twice.md) by 860a7166). A shown point is the twin of one sample at most. If the shown points on both sides of a sample are each over three times nearer to another sample of its replica, it is a scrape that the first replica missed, whatever the interval.

**Not chosen.** The finder's idea was to take the shortest step beside the sample for the interval. One short step, as jitter makes, would then show a scrape twice. So would asking for another twin on one side only. Neither was run.

**Test.** `PairReadsTest.deletesNearASampleThatFillsAGapLeaveItShown`, all of whose cases fail without the fix.

**Cost.** None in format, and a few comparisons for each of the second replica's samples. Where the replicas are over about a quarter of an interval apart, or two such samples lie side by side among holes, times cannot tell,
and a sample can still be hidden. That is [still open](bug-pair_delete_hides_sample_of_far_replica.md).
