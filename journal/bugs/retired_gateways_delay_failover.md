# Nodes that had left long ago delayed a failover

Found by an independent review of the design, and shown on real processes.

**How it showed.** Eight gateways had come and gone. When the active controller and a storage node fell silent together, writes stopped for 4.7 to 5.1 s, against 1.1.

**Cause.** A standby that takes over with most nodes lost suspects its own link, and gives them all five timeouts. It counted every node that it had ever heard.

**Fix.** It counts only those that were alive when it last heard the active controller. A forgotten node's record in `Liveness` is also dropped. The script's writes now stop for 1.6 s, on a busy machine.

**Test.** `TakeoverTest.nodesThatLeftLongAgoDelayNoFailover`.
