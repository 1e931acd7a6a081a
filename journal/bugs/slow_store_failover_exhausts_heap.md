# A failover on a slow store ran a storage node out of heap

**Found by** an independent test of 0.7.0. A node with 1M long label sets in 80 regions restarted while the store's reads took 5 s, and died of the writes that went on.

**Cause.** Until its table is loaded, a leader keeps each key that it logs, so as to go on with the table's numbers. Each region could keep a 16th of the write buffer, and nothing bounded the sum.

**Fix** (132f978a). Once a node's numbers take a quarter of the buffer, a region that logs another key stops keeping them. It goes on as if no table had been left, and starts a new one at its next flush.

**Not chosen.** Ending the largest numberings, which needs a look at all regions, and makes gateways send their keys at once.

**Cost.** Such a region logs its keys once more, and its new table does not describe its older files.

**Test.** `TableTest.regionsThatAwaitTheirTablesKeepNoMoreKeysThanTheNodeHasRoomFor`, which fails without the fix.
