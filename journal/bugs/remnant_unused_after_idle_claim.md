# A remnant filled no gap if the region had a new leader that had written nothing

**Found by.** An independent test of [the fix before](forced_recovery_ignores_remnant_for_gap.md), which left it.

**How it showed.** As that bug did, after a restart of the storage node.

**Cause.** An earlier owner's records counted only once the next owner's first record showed where they end.

**Fix.** They also count if the remnant runs without a gap from the claim to the log's end, since the log's own sequence then shows that. It costs nothing.

**Test.** `SalvagedStateTest.anEarlierOwnersRecordsCountIfTheNextHasCertainlyWrittenNothing`.
