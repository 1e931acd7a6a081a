# A forced recovery took a lower epoch's manifest for one of its own history

**Found by.** Reading, as what [an earlier fix](bug-forced_recovery_replays_other_history.md) had left. The author of a fix to backups showed it on real processes.

**How it showed.** Every log disk went back by a few writes and a restart, unnoticed. The cluster overwrote one of those points and flushed. Then the latest disks were put back and forced on, and the old value returned.

**Cause.** The other history's first manifest had a lower epoch than the log's, and the one before it was still stored. So it looked like a deposed leader's upload that was never committed, and
`HighWaterMark.fits` had the log's entries replayed over it. Without `force-recovery`, `HighWaterMark.proofAgainst` made the same guess, and the topic served without the flushed write.

**Fix** (aa85dc69). The [notes of checkpoints](bug-own_store_restore_takes_older_manifest.md) say whether a manifest was committed. A log has all that its earlier epochs committed, so one that lacks such a
checkpoint is of another history. `force-recovery` marks the manifest's origin as committed, and nothing is replayed over it. A log that is not forced serves nothing, also if another process held its present epoch.

**Tests.** `NewestManifestTest.aForcedLogReplaysNothingOverWhatALowerEpochOfAnotherHistoryFlushed` read the old value without the fix. Both cases of `RollbackTest.aLogThatLacksWhatAnotherHistoryCommittedIsHeld` failed without it.

**Cost.** Two more gets for each replica at a start. An origin has one more field, at format level 3. The survivors' unflushed entries of such a region are given up, as with any manifest of another history.

**What is left.** A checkpoint that was never noted still passes for an upload. So does the case of a later epoch that began with as many entries as the log has. Before the upgrade is finalized no manifest names
its origin, and a forced log replays its entries.

**Not chosen.** Having the log remember its earlier owners. It changes the log's snapshots, and helps only as far back as they reach. Refusing every lower epoch's manifest would drop acknowledged writes after an ordinary move.
