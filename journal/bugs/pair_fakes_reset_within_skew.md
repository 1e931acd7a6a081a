Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# A counter that seldom rises faked a reset in a pair

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md). With scrapes of 15 s and one clock 12 s behind, a counter that rose by 1 between the
replicas' first scrapes had an increase of 1,070,239. 0.5.0 does the same.

**Cause.** `ReplicaChoice.runsBackwards` passed over a sample only if its own copy rose around it. Here that copy was level, and the rise was in the shown one.

**Fix** (2cdad886). A level copy counts too, if the shown one rises at the edge of the gap. A sample with no neighbours is not level, so a real reset in it shows.

**Test.** `PairReadsTest.aCounterThatSeldomRisesFakesNoResetAtEitherEnd` has the case at a series' start and at its end. Both failed without the fix.
The script holds, with and without its control.

**Cost.** A gauge of the same shape cannot be told from a counter, so up to two of the second replica's samples at either end of its copy may be passed over.

**Not checked.** The independent test's fuzz had falls in 8 of 500 sparse counters. It was not run again, so some may have another cause, such as both copies being level at different values.
Skew of over two intervals can still fake a reset.
