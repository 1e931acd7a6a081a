# Nodes that restarted in an outage ended if no controller ran

**Found by** an independent test of store outages. Gateways and storage nodes that had started without the store exited 31 s after its return, since the controllers had died meanwhile. All writes stopped.

**Cause.** Only a controller could confirm that such a start is in the cluster's store, and 120 unanswered questions ended the process.

**Fix.** Log nodes confirm it too. They are asked after 2 s, one in each round. A node now ends only if no controller and no log node answers, when it serves nothing anyway. A log node of 0.9.0 ignores the question.

**Not chosen.** Serving on with the store withheld. Flushes would then have waited for a controller, which is to be off that path.

**Test.** `StoreOutageTest.restartedNodesRegainTheStoreWhileNoControllerRuns`. `aNodeWhoseStoreComesBackAsACopyPutsNoFileThere` also runs without controllers.

An independent check found that log nodes of 0.9.0 ignore the question, and that a controller of 0.9.0 then confirms the start.
