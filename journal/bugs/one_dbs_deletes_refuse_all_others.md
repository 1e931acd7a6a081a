# One db's deletes used up the room of all

**Found by** an independent test of tenants of 0.9.0.

**How it showed.** A token of db a sent 72 deletes with long selectors. Db b's delete of one customer then got 503 until a purge had ended.

**Cause.** The deletes that await their purge had one allowance for all callers, and so had request ids.

**Fix.** From format level 7, a db may have no more of the allowance than is left free: the first at most half, the next a quarter, and so on. A fixed share would have needed the number of dbs. The purge starts at a quarter, so a db that is refused never waits the hour. Ids [have no limit](../deletes-in-the-audit.md). The settings hold a few numbers for each db with deletes that wait.

**Test.** `RequestIdsTest.aDbLeavesTheOthersRoomUntilItsPurge`.
