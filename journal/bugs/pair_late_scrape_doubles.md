# A late scrape counted twice

**Found by** an independent test. 40 polls added up to 41.

**Cause.** Any gap of over 1.5 intervals was filled.

**Fix** (457a3410). Not if the gap and the next step together are at most 2.5 intervals. On [the sixteen traces](../ha-pairs-by-timestamps.md#the-candidates), doubles under stalls fell from 68 in 10,000 to 6, and under heavy jitter from 23 to 20. Hidden scrapes with 20% missed rose from 6 to 7. Nothing else changed.

**What failed.** That hid a missed reading before an extra report (`quick_next_sample_hides_fill`). The rule now also asks that the other replica has no third sample there. The traces were not run again.

**What is left.** With a at 285 and 310 s and b at 287 and 302 s, a's 310 is either the late twin of 302, or its first scrape after a restart. Only a's next tells, and [not after a missed scrape](pair_late_scrape_after_miss_doubles.md).

**Tests.** `ReplicaChoiceTest.aStallOfTheFirstReplicaAddsNoSample` and `aQuickSampleAfterAGapHidesNoFill`.
