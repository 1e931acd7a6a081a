# On a tight store, the first node back kept the others from starting

Found by an independent test of a restart on a store of 80 calls a second.

**How it showed.** 400 of 480 regions failed over to the first of six nodes, and the last one joined after 26 s.

**Cause.** A node makes about 25 calls to the store in a row before it greets a controller, and the first node's loads queued ahead of each. After a lull of 3 s the controller gave up the other five, which set off five times as many loads.

**Fix.** The lull is 6 s times the ratio of missing nodes to those that are up, between 3 and 30 s. So the more each heir would inherit, the longer it waits. The last node now joins after 6 s, and nothing fails over.

| Option | Verdict |
| --- | --- |
| 30 s whenever most nodes are missing | Built first. One node of three then waited 30 s |
| A cap on an heir's share | Not built. If the others never come, the regions must still go somewhere, so a cap needs this same wait |

**Cost.** If nodes never return from a whole restart, their regions wait 6 s with half of them missing, 12 s with two of three, and 30 s with five of six. It was 3 s.

**Left.** A start still asks the store before it greets a controller, and regions do not yet open from a node's own copies alone.

**Tests.** `TakeoverTest.afterAWholeRestartEachNodeKeepsItsRegions` and `aMinorityGetsTheRegionsIfNoOtherNodeComes`.
