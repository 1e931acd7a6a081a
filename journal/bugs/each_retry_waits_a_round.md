# Each retry of a flush waited a whole round of the refused regions

**Found by** an independent test of [6a7029f0](retry_starves_behind_refused_regions.md), which caused it.

**How it shows.** The store takes 2 s to refuse each file of 18 regions, and six uploads in a row of another fail. Its attempts come 8 s apart, and it gets 503 after about 200 writes. Before 6a7029f0 it stored all 230.

**Cause,** by reading. A region with a backlog used to keep its place in the queue. Each failure now sends it to the tail.

**Fix.** A region's first eight failures leave it at the head of the queue, if each took under 250 ms and the store is not taken to be down. Its attempts then came 2 s apart,
as each slot fell free, and all 230 writes were stored.

**Wrong turn.** The first version kept a region's turn until its failures had taken a second in all. Refusals of a millisecond would then have held the one slot of an outage for half an hour.

**Test.** `FloodNeighboursTest.quickFailuresDoNotCostARegionARoundOfTheSlowOnesEach`.
