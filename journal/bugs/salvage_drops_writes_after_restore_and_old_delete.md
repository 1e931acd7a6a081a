Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A salvage dropped a region's writes after a restore or an upgrade, if it ever had a delete

**Found by.** An independent test of [the fix for purged deletes](salvage_replays_over_purged_delete.md), on real processes. That fix (80e84610) had caused it, and no release has it.
`salvage_drops_writes_after_upgrade_and_old_delete` is the same bug.

**How it showed.** A cluster finishes a delete, and is restored from a backup, or upgraded from 0.5.0 and finalized. A region flushes an ordinary write, moves and takes 20 more.
Two log disks are lost, and the survivor has a bad byte in that flush's checkpoint. After `force-recovery` none of the 20 was left.

**Cause.** The checkpoint before the damaged one has no origin, and a `Graft` read that as having no deletes. `Origin.deletedThrough` is cumulative, so any old delete counted as beyond the log's.

**Fix** (0ecac0c7). A checkpoint with no origin may have any delete, as before 80e84610. `Graft` and `HighWaterMark.fits` share that rule. A region with no checkpoint still has no deletes.

**Tests.** Both cases of `SalvagedStateTest.aCheckpointWithNoOriginMayHaveAnyDelete` failed without the fix. It replaces a case that asserted the opposite. Both scripts hold, and so does `salvage_replays_over_purged_delete`, each also with its control.

**Cost.** [That bug is open again](salvage_after_restore_replays_over_delete.md) for a checkpoint with no origin. It takes an unnoticed rollback of every log disk besides the damage. No format changes.
