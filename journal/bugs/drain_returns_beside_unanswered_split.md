# A founder's drain returned after a split's put that failed but landed

**Found by** an independent test of [3dc3161d](drained_founders_block_split.md) and [c6ad83f2](drain_waits_for_finished_split.md), which left it.

**How it showed.** The store made a split's put, lost the answer and was down for some seconds. The split got 503. The drains of two spares returned 200, and they were stopped. The controller then read settings with a topic that named both, and the split did not end.

**Cause.** `Splitter.begin` dropped its proposed founders on any reply, also on one whose outcome was unknown.

**Fix.** If the failed change added a topic, the founders stay proposed until the controller has stored a later version. That either finds the split or shuts it out.

**Test.** `NewTopicTest.aDrainWaitsForASplitWhosePutHasFailedAndMayHaveLanded`.

**Cost.** Those three nodes' drains wait for the store, and the settings get one more version.

**Not chosen.** Keeping the founders until the settings are next read, since the put can land later still.
