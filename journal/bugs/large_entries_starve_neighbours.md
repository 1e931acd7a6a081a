# Large entries starved their neighbours

Found by an independent test of 0.9.0 on real processes.

**How it showed.** Eight senders posted 28 MB requests of new series for one region, through three gateways. One-line writes to the node's other regions then waited 5 to 19 s. That node received 18 GB and logged 0.45.

**Cause.** Acknowledged entries that wait to be applied count as in flight, and nothing charged them to their region. At half the budget the node dropped every region's parts, and gateways sent them again every 20 ms.

**Fix.** A region whose waiting entries pass an eighth of the budget is closed until they are applied. Parts of up to a page are logged until the whole budget is in flight. A gateway rests 16 ns for each byte before it sends large parts again.

**Cost.** That region's own light writers wait meanwhile. No test covers the rest by itself.

**Left.** Each gateway can add one request of any size before it hears. While those are applied the node may have no credit, so neighbours still wait. In two runs of the script on crowded cores, the longest waits were 2.4 and 4.9 s. In both, nodes were also called down, which the control did not show. The cause was not traced; a leader numbers a part's keys in one turn.

**Tests.** A case of `OutrunRegionTest`. It fails if the region is not closed. The script is among the fixed ones.
