# A site's rule waited behind the rules of the fleet

Found on the national day, and traced by an independent review of the design.

**How it showed.** Beside sixteen rules of the fleet, a large site's rule of 50 ms had a median of 19 to 20 s, nearly all of it in `admission`.

**Cause.** A storage node gave places by rank alone, and a scan keeps its place to its end. Narrow scans leave at once, so wide ones soon held every place, and a site's rule began only as often as a fleet's rule ended.

**Fix.** A scan's `ScanClass` is its client and whether it has at most two regions on the node. Narrow and wide scans have their own places and queues. The script's median is now 0.07 s and its longest 0.1 s, in one run on a busy machine.

| Option | Verdict |
| --- | --- |
| Places by rank | Built earlier, with no clean gain: both are rules |
| Rank narrow rules as `HIGH` | The review's trial, with a median of 0.05 s. Sites' rules could then starve the fleet's |
| **A class beside the rank** | Chosen |

**Cost.** Up to twice as many scans may be admitted at once. The node's memory for queries bounds them as before.

**Left.** Bounding a node's open scans by class at the gateway was [tried, and not kept](../slots-or-windows.md).

**Test.** `ScanQueueTest.rulesOfSitesAndOfTheFleetTakeNoPlacesFromEachOther`.

An independent check read the change and found no fault. It ran nothing against it.
