# A second restart in a replica's gap passed for skew

**Found by** an independent test of HA pairs. The clocks agreed, and `resets` gave 1 for 2. 0.7.0 has it too.

**Cause.** b had missed the scrapes around the second restart, so its own series never fell. a's low value then looked like skew.

**Fix.** Where b has a gap of its own, the counter may have had any value. If the samples around it [fit with no skew](skewed_double_restart_counts_twice.md), none is passed over.

**What failed.** At first that also took a value which b's step before the gap explained. With slow scrapes, 3 of 4,000 drawn histories then gained the counter's old value.

**Test.** `ReplicaChoiceTest.aRestartInBothReplicasGapsHidesNoSampleBeforeIt`.
