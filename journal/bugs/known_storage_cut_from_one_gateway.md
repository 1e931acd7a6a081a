# One cut link to a storage node stopped a gateway, which stayed ready

Admitted in the manual, and shown on real processes by an independent test. **Fixed in 2e060d96.**

**How it showed.** A storage node was cut from one of two gateways for 60 s. That gateway took none of about 118 writes and failed its reads, while `/ready` answered 200 and no problem was listed.

**Cause.** The roll call acted only on what most gateways missed. Reads never complained, so a gateway that only read started no roll call at all.

**Fix.** Gateways that complain are called in every round, without a vote (`GatewayLinks`). If one misses up to a third of the storage nodes for three rounds, those are set aside until it reaches them again.
If it misses more, or nodes whose regions cannot go, nothing moves: it is `sick`, is listed as a problem, and is told to be unready. The controller decides that, and only while another gateway is well. Left to themselves,
all gateways would leave a load balancer together when a storage node died with no controller running. Reads now complain as writes do.

**Tests.** `BlameForLinksTest` and `BadLinksTest` failed on the code before the fix; see [the log's case](known_storage_cut_from_log_leader.md). The script took 113 of 113 writes.
`RollCallTest.gatewaysThatEachMissAnotherNodeMoveNothing` asserted the bug. Its successor demands that exactly the two missed nodes' regions move, once, and a new case that no more move when every node is missed by some gateway.

**Cost.** One new kind of message. A gateway with one bad link costs the cluster a storage node's capacity, and all such links together at most a third. A gateway of 0.5.0 has the node set aside too, but never becomes unready.
A link to one gateway of several that is only slow or lossy still moves nothing.
