# Gateways overshot the log's reserve

**Found by** the project's own fault suite ([the account](../full-log-disks.md)), and shown by an independent test. With the store away, three gateways admitted more than the reserve held, and 26 of 131 writes got 504 in place of a refusal.

**Cause.** What was in flight was bounded by memory alone. An admitted write cannot be refused, so one that finds no room can only end in doubt.

**Fix** (74d4b733). While a topic has under 64 reserves to spare, its leader tells each owner its share of what may be in flight: half a reserve, plus an eighth of the room above two. The storage node caps its gateways' credit by that, and tells them at once when it falls.
It divides among all gateways that it knows, since an idle one keeps its credit. A closed topic does not count, or its stuck writes would use up the small credit and stop the node's other topics.
Exact credits for disk space were not needed: the existing ones for memory carry the limit, and gateways are unchanged.

**Test.** The simulator's `FillingDisksTest`, with three gateways, one or three storage nodes and one or two topics. All four cases failed without the fix. The script showed the bug before, and held after, with and without its control.

**Cost.** A new message, `Headroom`, once a second for each topic and owner while disks are that full. Earlier releases drop it, and keep no limit. Writes in flight are then held to 128 MiB at the least, for the default reserve. The leader looks at its quorum's room once more for each commit, which was not measured.

**What is left.** A request of any size must be able to get in, so each gateway may pass its share by one request for each storage node. Many gateways with very large requests can thus still overshoot, as can any write whose room other files take at once.
