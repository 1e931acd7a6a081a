# A node that restarted in an outage and lost its directory never used the store again

**Found by** an independent test of store outages. It stayed `up`, uploaded nothing and filled its buffer, and all shuffled writes got 503.

**Cause.** The start was noted in the directory before the store was released, and that was retried in silence for ever. Probes pass the gate, so the node never counted as sick.

**Fix.** The note is a step of its own. If it fails, or takes 30 s, the process ends and says why. The steps in the store are still retried, and now log their first failure.

**Not chosen.** Going on without the note. It is what keeps the directory's cache from being used with an older copy of the store.

**Test.** `StoreOutageTest.aRestartedNodeWhoseDirectoryFailsEndsWhenTheStoreIsBack`. No test covers the directory that hangs.
