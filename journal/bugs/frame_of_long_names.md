# Long field names escaped flow control, and ended a gateway

Found by an independent test of the write path and storage nodes.

**How it showed.** Sixty requests of 3 MB, nearly all names, waited for a paused node and then left in one frame. That passed the network's 128 MiB, and the gateway exited.

**Cause.** Parts, frames, a node's credit and a sender's flow were all measured by the rows' bodies, without their schemas.

**Fix** (d5ab19ce). All four use `RoutedRows.weight`: the body, or the schema less the body if that is more. Rows mostly share their schemas, so
to charge each in full would have about doubled the charge for ordinary traffic. This leaves that as it was, and is never under a third of the true size.

**The lead** was that an entry might fit a frame and not a storage node's batch, and so end each leader in turn. By reading, it was real for parts just under
128 MiB, since up to 1 MiB of other records go with an entry. A part is now at most about 3 MiB and one request's share of 48 MiB. A gateway of 0.5.0 can still send such a part until it is upgraded.

**Tests.** `GatewayNodeTest.namesCountTowardsTheSizeOfAPartAndOfAFrame` and `namesCountAgainstANodesCredit`, which fail without the fix.

**Cost.** Rows whose names are over twice their bodies use up credit sooner, even if they repeat one schema. No format changed.
