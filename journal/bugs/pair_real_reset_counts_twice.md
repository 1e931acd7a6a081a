# A real reset beside a change of replica counted twice

**Found by** an independent test's fuzz. With 12 s of skew, a series read old, new, old, new, and an increase of 299 was 1,021,295.

**Cause.** The rules for skew gave up wherever either copy fell nearby.

**Fix** (5dbf69c4). For [functions of counters](pair_skew_fakes_reset.md), two resets that the replicas stamp within three intervals are one. A filling sample on the wrong side of it, or that makes a fall on the same side, is passed over.

**Tests.** `PairReadsTest.aRealResetBesideAChangeOfReplicaCountsOnce` tries 88 times of reset at five skews, and failed at three skews without the rule. `aTargetThatKeepsRestartingLosesNoResetAtAChangeOfReplica` guards the other side.
The script holds with and without its control.

**Cost.** What was passed over is not counted: the script's increase is 287 for 299. [Other reads](pair_skew_lowers_raw_counter.md) still show both falls.

**A wrong guess.** The first rule looked only for a sample on the wrong side of the reset. The test found 15 cases of a fall on the same side.
