# Stated numbers ended storage nodes of 0.7.0

**Found by.** An independent test of b5f0dcf1, which caused it. No release has it.

**How it showed.** Before the finalize, a new leader logged the numbers of its provisional keys. After a rollback and a forced recovery that lacked one of its entries, every node of 0.7.0 that replayed them stopped on an invariant.

**Cause.** 0.7.0 [guesses those numbers](forced_recovery_swaps_series.md) after a gap, and the entry contradicted its guess. We had checked only that it reads such entries in a whole log.

**Fix.** Leaders state numbers, and name the table again, only from format level 5.

**Test.** `TableTest.aLeaderStatesItsProvisionalKeysNumbersOnlyAfterTheFinalize`. `TableLifeTest` checks that a log without them still gives no wrong point.

**Cost.** Until the finalize, a lost entry may [cost more rows](../tables-are-data.md#what-is-left).
