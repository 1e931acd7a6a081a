# A finalize ended a new node that was just starting

Found by an independent test of [35639218](node_forgotten_by_old_gateway_outlives_finalize.md), which brought it, and had it among its costs.

**Cause.** A node has no record of its level between registering and joining, just as a forgotten one has none.

**Fix** (73112f36). A start of 0.6.0 leaves its lasting mark before it registers, and a finalize fences only starts without one. That spares a forgotten process of 0.6.0 too.
35639218 had also fenced the simulator's nodes in `LostEntryTest`, whose set-up was changed for that and is now as it was.

**Test.** `FormatLevelTest.aRaiseFencesAProcessThatAnEarlierReleaseHasForgotten`, seen to fail without the fix. **Cost.** A start that loses a race leaves an empty object.
