# A move left a region's follower in its leader's zone

**Found by** an independent test. After a drain, 3 to 8 of 60 regions had their leader and their only follower in one zone, and kept them there. Losing that zone would cost a full replay from the store.

**Cause.** Zones were looked at only when a follower was chosen. `RegionKeeper` kept every live follower, wherever the leader went.

**Fix.** It notes each region with a follower in the leader's zone. Once a second it replaces such followers, if another zone has a node for them. That also covers a zone that returns or is added, and it works with `--balance off`.
It waits while failovers replay, and passes over a node that has trouble with the store.

**Rejected.** Replacing the follower at once. The first node of a returning zone would be given every follower of the cluster. A round now ends when some node has been given eight.

**Tests.** `aFollowerLeavesTheZoneThatItsLeaderMovesTo` and `followersGoToAZoneThatComesLater` in `FailoverTest` failed without the fix.

**Cost.** Such a move also opens a new follower. The old one is dropped at once, so the region is a follower short until the new one has caught up.
