# A suspended gateway's old write undid a correction, across a storage node's restart

Found by an independent test of the suspected bugs.

**How it showed.** A write waited in a gateway whose machine was suspended for 33 s. The storage node restarted, and a correction went through another gateway. The first then woke, and its write got 204.

**Cause.** A gateway sees its suspension as a leap of a storage node's monotonic clock, and that clock means nothing across a restart.

**Fix.** Replies carry the node's wall clock too, which bridges a restart. A wall clock that steps ahead by over 3 s during a restart looks the same, and the writes that waited for that node are then refused or in doubt.

**Test.** `NodeClockTest`, whose first case failed before the fix. The finder's script and its control hold.

**Still open.** A gateway has no earlier reading of a node that is new to it (`suspended_gateway_meets_new_node`). Comparing with other nodes' wall clocks would refuse writes wherever clocks differ, which is tolerated. A woken gateway also trusts its lease on the settings for up to 5 s (`suspended_gateway_keeps_lease`). With both of its clocks stopped, only a round trip before each request could show that.
