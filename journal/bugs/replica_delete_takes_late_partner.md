# A delete of one replica changed its late partner's copy

**Found by** an independent test of [the fix for late replicas](lagging_replica_undoes_correction.md), which caused it. `b` came late to five corrections of `a`. A delete of `a` took `b` from ten samples to five.

**Cause.** Without the sample that it corrected, a correction would lose to the late one, so the delete takes that too. Yet a matcher had shown it as live.

**Fix.** Such a sample [reads as overwritten from the start](restore_of_copies_undoes_correction.md), as it does if it came in time. So `b` has five before and after. A delete of the correction takes it too, as it takes any corrected sample.

**Not chosen.** Keeping `a`'s void would keep a deleted replica's name stored and listed.

**Test.** `PairsTest.aDeleteOfOneCopyChangesNoOtherThoughAReplicaCameLateToACorrection`.

**An independent check** found the new rule right, but that the script holds only because those five samples are now hidden before the delete too. So this is a changed rule, and no data is kept that was lost.
