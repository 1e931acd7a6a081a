Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# Open: a forced recovery takes a lower epoch's manifest for one of its own history

**Found by.** Reading, as what [an earlier fix](forced_recovery_replays_other_history.md) had left. The author of a fix to backups showed it on real processes, with a script.

**How it showed.** Every log disk went back by a few writes and a restart, unnoticed. The cluster overwrote one of those points and flushed. Then the latest disks were put back and forced on, and the old value returned.

**Cause.** The other history's first manifest had a lower epoch than the log's, and the one before it was still stored. So it looked like a deposed leader's upload that was never committed, and
`HighWaterMark.fits` had the log's entries replayed over it. Without `force-recovery`, `HighWaterMark.proofAgainst` made the same guess, and the topic served without the flushed write.

**Fixed for a log that is not forced** (aa85dc69). The [notes of checkpoints](own_store_restore_takes_older_manifest.md) say whether a manifest was committed. A log has all that its earlier epochs committed, so one that lacks such a
checkpoint is of another history. It serves nothing, also if another process held its present epoch.

**Tried for a forced log, and taken back.** `force-recovery` marked a noted manifest's origin as committed, and nothing was replayed over it. The script held, but
[a salvaged log lost its own writes](salvage_drops_writes_after_flush_and_move.md), which takes fewer faults. A second `force-recovery` also forgot the mark, since the first one's baseline voids the notes.

A salvage now [takes most of its own checkpoints](salvage_drops_writes_after_two_flushes_and_move.md), but [not all](salvage_drops_writes_after_damaged_checkpoint.md), so the mark would still cost a salvaged log writes that it keeps today.
Not tried: bring the mark back, carry it from one baseline to the next, and have a `Graft` take any manifest that passes without it.

**Test.** Both cases of `RollbackTest.aLogThatLacksWhatAnotherHistoryCommittedIsHeld` failed without the fix.

**Cost.** Two more gets for each replica at a start.

**What is left.** A forced log takes the manifest for an upload, and so does any log if the checkpoint was never noted. A later epoch that began with as many entries as the log has passes too. Before the upgrade is finalized no manifest names
its origin, and a forced log replays its entries.

**Not chosen.** Having the log remember its earlier owners. It changes the log's snapshots, and helps only as far back as they reach. Refusing every lower epoch's manifest would drop acknowledged writes after an ordinary move.
