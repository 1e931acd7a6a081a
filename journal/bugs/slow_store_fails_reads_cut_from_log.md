# Reads got 503 with silent witnesses and a slow store

**Found by** an independent test of [the fix for suspended gateways](suspended_gateway_keeps_lease.md), which caused it. No release has it.

**How it showed.** A gateway was cut off from two witnesses, and each call to the store took 2 s. Of 50 reads, 6 got 503.

**Cause.** A read waits for the load of the settings that is under way, and then for its own. Each takes two calls, and the read had 5 s for all four.

**Fixed in 0.9.0.** The fix below came too late for 0.8.0, and was [tested and merged](../woken-storage-nodes.md) afterwards.

**Fix.** That wait has a limit of its own, of two terms. A load that takes over one term renews no lease anyway. All 50 reads then got 200, in one run.

**Test.** `SuspensionTest.aConfirmationOutlastsTheSlowLoadThatBeganBeforeIt`. It covers the lease, and not the wait of the request's thread.

**Cost.** Such reads are still slow. If neither the witnesses nor the store answer, a read that came while the lease was held gets its 503 after 10 s, and not 5.
