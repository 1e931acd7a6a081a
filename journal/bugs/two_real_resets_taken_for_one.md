# Two resets of a crash loop counted as one

**Found by** an independent test of the fixes for HA pairs. [457a3410](pair_skewed_reset_counts_twice.md) caused it.

**Cause.** Each replica had seen one alone, and they fell from like values.

**Fix** (db486158). Nothing is passed over where the replicas agree at the gap's edge.

**Test.** `ReplicaChoiceTest.resetsThatEachReplicaSawAloneBothCount`, which fails without the fix.
