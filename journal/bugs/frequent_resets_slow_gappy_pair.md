# Frequent resets made a gappy pair's increase time out

**Found by** an independent test of [the fix for quick restarts](skewed_double_restart_counts_twice.md), which caused it. No release has it. A day of 100 such series got 503 after 30 s, where 0.7.0 took 1.2 s.

**Cause.** Each sample in a gap sought the places of the gap's edges anew, up to six times, with about 100 binary searches for each guess.

**Fix.** `Skew` works out once for each edge which neighbours contradict a guess. A sample then only counts those within its own reach. Remembering the place itself would have made answers depend on the range that is read.

**Evidence.** 160 drawn series of a day gave the same points before and after. Five series of the reported shape took 14 ms of CPU where they had taken 378.

**What it still costs.** Noise that is mostly zero fits many places. With every third scrape missed, a day of one such series takes 0.3 s, where it took 0.5.

**Test.** `ReplicaChoiceTest.manyResetsBesideGapsTakeLittleMoreCpuThanNone`.
