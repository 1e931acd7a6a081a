# Costly expressions held up reads of one series

Found by an independent test of reads.

**How it showed.** Four queries with 600 alternatives, over 15,000 keys, made a read of one series wait 20 s.

**Cause.** A scan's size counted 8 for a key, whatever its matchers cost. These scans stayed short, and kept the threads for short scans.

**Fix** (9b700787). A match reports the steps that it takes, at its end and about every 4,096 steps, and a scan counts eight as a point. So it becomes long, and can be put off or stopped inside one long value. The read now took 0.1 s.

**What did not do.** The new engine alone left the wait at 11 s. We turned down a rule by the clock, since a pause or a busy machine would then send real glances to the long queue.

**Tests.** `SharingTest.aCostlyExpressionMakesAScanLongThoughItSelectsNothing`, which failed without the fix, and `RegexTest.aLongMatchTellsOfItsWorkAsItGoes`.

**Cost.** A scan with an ordinary expression becomes long after somewhat fewer keys. The expressions of rules and pending deletes are still counted by their number, not by their steps.
