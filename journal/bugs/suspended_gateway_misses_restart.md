# A suspended gateway's old write undid a correction, across a storage node's restart

Found by an independent test of the suspected bugs.

**How it showed.** A write waited in a gateway whose machine was suspended for 33 s. The storage node restarted, and a correction went through another gateway. The first then woke, and its write got 204.

**Cause.** A gateway sees its suspension as a leap of a storage node's monotonic clock, and that clock means nothing across a restart.

**Fix.** Replies carry the node's wall clock too, which bridges a restart. A wall clock that steps ahead by over 3 s during a restart looks the same, and the writes that waited for that node are then refused or in doubt.

**Test.** `NodeClockTest`, whose first case failed before the fix. The finder's script and its control hold.

**Since replaced.** It left [a node that is new to the gateway](suspended_gateway_meets_new_node.md) and [the lease](suspended_gateway_keeps_lease.md). The fix for the first covers a restart too, and `SuspensionTest` took the place of this test.
