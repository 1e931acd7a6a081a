# A node that came and went stopped a new controller's failovers

**Found by** an independent test of the log and the controller, on 0.7.0. A drained storage node was stopped for 2.2 s at a time. Another died together with the active controller.
Its regions stayed unserved, beside a healthy node, for as long as the flapping lasted.

**Cause.** A new controller holds back failover until there is a lull in the arrival of storage nodes, so that a cluster that starts again keeps its placement. Every return of any node began that lull anew. The first placement waits for the same lull.

**Fix.** `Liveness` counts each node's arrival once, until no storage node is alive. So each node can put off the end of a gathering by one lull at most.

**Rejected.** A limit on the whole gathering. No fixed time suits a thousand nodes that start in turn, and the count already bounds it.

**Test.** `FailoverTest.aNodeThatComesAndGoesHoldsUpNoFailoverOfANewController` waited 20 s in vain without the fix.

**Cost.** None.
