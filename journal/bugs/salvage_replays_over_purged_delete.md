Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A salvage replayed another history's entries over a purged delete

**Found by.** An independent test of [the fix for checkpoints behind the damage](salvage_drops_writes_after_two_flushes_and_move.md), on real processes. That fix (ffd8dec7) had caused it.

**How it showed.** A region's leader is paused, and the region fails over and takes a write. Every log disk goes back unnoticed, and the leader wakes in its old epoch. The series is deleted and purged.
The latest disk of one log node is put back, damaged before the failover's claim, and forced on. The erased series was back, in 4 runs of 4.

**Cause.** A `Graft` took a manifest whose `Origin.finishedDelete` was not beyond the log's. That is 0 once the delete is purged, since it is found from the delete's selectors.
`HighWaterMark.fits` would have seen the purge's second manifest, but is not asked about a manifest that is already the checkpoint.

**Fix** (80e84610). A `Graft` compares `Origin.deletedThrough`, which a purge leaves alone. It does so also for a checkpoint that a later claim had fenced, which it took without looking at deletes.

**Tests.** `SalvagedStateTest.aDeleteBeyondTheLogsCountsThoughItIsNotKnownToHaveFinished` and `aFencedCheckpointCountsOnlyIfItBringsNoDelete` failed without the fix. The script holds, with and without the purge.

**Cost, and what is left.** A damaged checkpoint or deposed leader's upload that is the first to have a delete is left to `fits`, even if the delete is unfinished or purged.
That widens [an open bug](salvage_drops_writes_after_damaged_checkpoint.md) a little, to no more than it was before ffd8dec7.
The fix also [dropped writes after a restore or an upgrade](salvage_drops_writes_after_restore_and_old_delete.md). That part is undone, so [this bug is open](salvage_after_restore_replays_over_delete.md) for a checkpoint with no origin.

**Not chosen.** Reporting purged deletes as finished. That would also change `fits` for logs that are not salvaged.
