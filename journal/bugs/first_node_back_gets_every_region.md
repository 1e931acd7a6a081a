# After a whole restart, the first node back got every region

Found in an independent run of the day on 41 machines, where one node was given over 6,000 regions.

**How it showed.** Eight storage nodes returned 2 s apart, and 140 of 160 regions failed over to the first.

**Cause.** Failover waits for a lull in the nodes' arrivals. A new controller expects every node as alive, so one that it heard within its first second was no arrival. The lull then counted from the process's start, and had already passed.

**Fix.** A node's first heartbeat is an arrival. [The lull also grows](restart_gives_first_node_the_cluster.md) with the share of missing nodes.

**Test.** `TakeoverTest.afterAWholeRestartEachNodeKeepsItsRegions`.
