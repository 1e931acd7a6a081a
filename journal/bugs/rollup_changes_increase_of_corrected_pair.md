# A rollup changed a corrected pair's increase

**Found by** an independent test of rollups. 1,656 became 400.

**Cause.** `Skew` needed the sample before a correction, which had gone into a bucket. Buckets noted only the samples that must not show.

**Fix.** A replica is no longer judged against its own correction. From format level 7, buckets also [note the samples that must show](../corrections-and-skew.md#what-a-rollup-takes-away), which mends the cases with no correction. An import of such notes waits for the finalize.

**Cost.** A point or two for each such sample. What was rolled up before the finalize has no notes.

**Tests.** `PairCountersTest.aRollupHidesNoSampleBehindACorrectionThatFollowsItAndADeleteStillTakesThatSample` and `LastingAnswersTest`.

An independent test drew 90 counters, two thirds of them from two or three replicas with gaps, restarts, corrections and skew. The real 0.9.0 rolled up a part. No whole bucket's answer changed with the finalize, a further rollup, a restore or an import. No draw needed `SHOWN_AS`.
