# A late copy of `skerry delete`'s second run took newer points

**Found by** an independent test of deletes of 0.9.0.

**How it showed.** A day was corrected for the second time. The command got 504, was repeated, and the readings were written again. The copy that a proxy had held then took all 96.

**Cause.** After a 409 the command drew a random id, so it and its repeat were two deletes.

**Fix.** The 409 offers an id that [names the run which it follows](../deletes-in-the-audit.md#running-a-delete-again), and the command uses that.

**Test.** `DeleteRefusalsTest.aLateCopyOfTheCommandsSecondRunTakesNothing` and `RequestIdsTest.aDeleteThatFollowsARunIsRefusedOnceAnotherHas`.

An independent test compared 573 exports with a model, after 241 deletes with random selectors on `db`, 178 copies, 87 runs by `follows:`, 18 purges and 17 kills. All agreed.
