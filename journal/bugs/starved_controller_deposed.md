# A starved controller was deposed sooner than any node was given up

**Found by** reading, in search of why a live controller was deposed twice with 120,000 regions on four cores.

**Cause.** While most nodes are starved of CPU, a silent one gets five timeouts. The manual said the same of the active controller, but a standby gave it one.

**Fix.** Both go by one limit. So a standby that is itself cut off for under 5 s no longer claims either.

**Test.** `LivenessTest.theActiveControllerGetsAsLongAsAnyNodeWhileMostAreStarved`, which failed without the fix.

**Not shown:** that this caused those two takeovers, since that run was not repeated. We had suspected one long turn of the loop. In the controller's model with 120,000 regions,
the longest took 172 ms of CPU at the start, 156 at a takeover and 123 in a failover, and none took 60 as a gateway joined.

**Not explained.** A cold start of 150 storage nodes on about 16 cores had 15,525 failovers. 24 storage nodes on two cores had none, though they took under half of the writes.
