# A replica's backlog undid a correction

**Found by** an independent check of clients' records. Both replicas had the same timestamps.

**Cause.** Any replica's later write replaced a point with no label, so that [a pair can correct older data](pair_correction_never_shows.md).

**Fix.** A replica's first write of a time no longer does, if the point has corrected another replica's sample. It is stored, and [reads as overwritten](restore_of_copies_undoes_correction.md).
We had thought that files would need the order of writes. They have it already: an earlier sample is a void, so one that is no void is later. So from level 5 a flush or merge keeps a point whose fate depends on older files, and reads decide (`Overruling`).

**Two traps.** An export gives a replaced point as the winner's value, and relies on the winner's line to replace it. Letting a write of the point's own value always do so [lost readings](late_replica_delete_takes_corrections.md).
And a delete of the corrected replica alone would let the late sample win, so it takes that too, as it would if the sample had come in time.

**Cost.** A read of such a series compares its copies in every file, and not only in later ones. That was not measured.

**Tests.** `PairReadsTest.aReplicaThatIsOnlyLateUndoesNoCorrection` tries nine orders of writes under every pattern of flushes. The model in `PairsTest.aDeleteByReplicaUncoversNothingThatWasOverwritten` has the new rule.

**What is left** (`backlog_before_finalize_undoes_correction`). 0.7.0 would always show a point that was kept, so until the finalize flushes and merges go by its rule.
