# A forgotten node of an earlier release rejoined a finalized cluster

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A paused controller of 0.4.0 was forgotten, and the upgrade finalized. It woke and took over. An erasure then left no audit line, and a restore undid it.
- **Cause:** The format level is checked only at a start, and forgetting deleted the node's record but left its process valid.
- **Fix:** 823423b6. Forgetting a process of an earlier release first stores a later incarnation, which every release obeys by ending. A gateway or storage node looks for one only once a minute, so the controller also looks when it hears a forgotten node, and refuses it.
- **Test:** `ErasureTest.aForgottenNodeOfAnOldReleaseEndsAsSoonAsItIsHeardAgain`, seen to fail without the controller's look. `FormatLevelTest.aForgottenProcessIsFencedOnlyIfItIsOfAnEarlierRelease` calls a new method, and so cannot run without the fix.
- **Cost:** The process says that it was started again, which is all that an earlier release can say. `forget` gets 503, and changes nothing, while the store cannot be read.

What is left: the old process runs for the moment between its return and the look. One that an earlier release's gateway forgot is not fenced. A forgotten process of this release may rejoin, as before, and has no record until it starts again, so the next release's `--finalize` would not count it.
