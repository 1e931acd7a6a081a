# Partly open: a series with thousands of replicas is read in quadratic time

Found by [fuzzing writes](../fuzzing-writes.md), and traced by an independent test of the fixes. Every answer is right.

**How it showed.** One series with 16,000 values of the replica label at one time took 3 to 4 s to read. With 100,000, the leader's own probes for new series kept three cores busy.

**Cause.** To read each copy, all were searched and counted. For each copy, lists and a `Skew` were then made for all before it. That choice never asked whether its query had ended.

**Fix.** Copies are read from a heap. An earlier copy is prepared only when a sample gets as far as it, and corrected once. The choice asks the guard for each copy. Those 16,000 take 0.1 to 0.2 s.

**Open.** A sample that shows is still held against every earlier copy. 24,000 replicas that lie minutes apart take 10 s (`many_replicas_read_slowly`). An index of the copies by time would end that, and was not built.
A leader's probes cannot be cancelled, and with 100,000 replicas still took two cores for over ten seconds.

**Test.** `ChosenPartsTest`, in which 50,000 replicas took 37 s, and 95 s for counters.
