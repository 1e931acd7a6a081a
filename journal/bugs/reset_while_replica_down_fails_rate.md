# A restart while the first replica was down failed every rate

**Found by** an independent test of [the fix for quick restarts](skewed_double_restart_counts_twice.md), which caused it. No release has it. `rate` at the present time got 503, with no skew at all.

**Cause.** `Skew.turnBeyond` read the sample after the one that it judged. In a gap that is still open, the newest has none. Every gap in our drawn histories had an end.

**Fix.** It reads that sample only if it exists and is within reach.

**Tests.** `ReplicaChoiceTest.aRestartWhileTheFirstReplicaIsStillDownHidesNoSample`, and `nothingBeyondTheReachBearsOnACounter`, whose copies begin and end anywhere.
