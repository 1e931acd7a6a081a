# A hot region that had moved never caught up

Found by an independent test of 0.9.0 on real processes.

**How it showed.** With `--write-buffer 2GiB`, a region with 30% of the writes moved. Its reads got 503 until the load stopped: 112 s in a longer run. Its senders were not slowed.

**Cause.** The target claimed after 6 s, however far behind, and its replay was slower than the writes. What came while a replay awaited the log was not counted. Nor would it have helped: a sender under a 64th of the buffer a second, here 32 MiB, was never heavy.

**Fix.** A target that still has half as much to replay as it has done asks the old leader to flush, and claims after that. `ReplayLags` finds a leader that is written at over half the pace of its replay, as after a failover too. Its heavy senders then wait, whatever their rate.

**Cost.** Such a move takes a flush longer, and fails after 60 s if the target gets no nearer. Heavy senders get half the replay's pace until it ends.

**Tried.** Slowing alone ended the fault, but one read of the script still waited 17 s. Reading pages ahead was not built.

**Tests.** Two cases of `OutrunRegionTest` fail without the fix. The script is among the fixed ones: its longest time without a read was 6 s, in one run.
