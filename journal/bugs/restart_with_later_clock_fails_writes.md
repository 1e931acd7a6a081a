# A storage node that restarted with a later clock failed waiting writes

**Found by** an independent test of [the fix for suspended gateways](suspended_gateway_misses_restart.md) (ba77da62), which caused it. 0.7.0 does not have it.

**How it showed.** A storage node returned with its wall clock a minute ahead. The write in flight got 504 after 4 s, and not 22. Under load, half the writes got 503.

**Cause.** `NodeClock` compared wall clocks across a restart, so the gateway took the node's leap for its own suspension.

**Fix.** That comparison is gone. [The lease's witnesses](suspended_gateway_meets_new_node.md) now bridge a restart, and one wrong clock does not outvote the others.

**Test.** `SuspensionTest.norIsANodeThatRestartsWithALaterClock`. The script failed before the fix and holds after it.
