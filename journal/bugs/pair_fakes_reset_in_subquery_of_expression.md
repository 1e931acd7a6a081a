# Skew faked a reset in a subquery of an expression

**Found by** an independent test of HA pairs. `rate((x * 8)[5m:15s])` gave 28,090 for 8.

**Cause.** A storage node told a counter by its pipeline's first stage, and never sees a subquery above a `sum`.

**Fix.** The planner marks each pipeline beneath the subquery of a counter's function. Its instant selector, or its `first`, `last`, `min`, `max` or `avg_over_time`, then reads as a counter. A node of 0.9.0 skips the field, and answers as it did.

**Cost.** A gauge in such an expression is taken for a counter too. It can lack a sample at a change of replica, if that looks like skew.

**Left.** A range function whose argument is computed from data gets raw points, which are not judged.

**Tests.** `ScanUseTest` and `PairCountersTest.aSubqueryOfASelectorSeesNoResetAtAChangeOfReplica`.

An independent test ran twelve such queries through gateways and storage nodes of both releases. None failed, and no single sender's answer changed. `avg_over_time` and `min_over_time` beneath `increase` changed in 20 values of pairs that were 7 s apart, since they now get the samples that a counter does.
