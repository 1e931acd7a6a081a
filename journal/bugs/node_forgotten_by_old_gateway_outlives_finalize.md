# A node that a gateway of 0.5.0 had forgotten ran on after the finalize

Found by an independent test of upgrades. A paused storage node of 0.5.0 woke after the finalize, was given regions whose manifests it could not read, and left them `opening`.

**Cause.** [The earlier fix](forgotten_old_node_rejoins.md) fences in the gateway that serves `forget`, and gateways are upgraded last.

**Fix** (35639218). Before it raises the level, a finalize fences the newest start of each node that has no record of its level.

**Test.** `FormatLevelTest.aRaiseFencesAProcessThatAnEarlierReleaseHasForgotten`, seen to fail without the fix.

**Cost.** A finalize reads each node's newest start. It also ends a process of 0.6.0 that was forgotten and has come back without a restart, or that is in the first moment of its first start. Either can be started again.
