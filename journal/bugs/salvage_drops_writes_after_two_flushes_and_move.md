Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A salvage dropped the writes after two flushes and a move

**Found by.** The author of [the fix for one flush](salvage_drops_writes_after_flush_and_move.md), on real processes.

**How it showed.** As that bug did, with a second flush behind the damage. None of 20 writes was left. One flush was enough if the manifest before it was deleted, or a delete had finished in it.

**Cause.** A `Graft` took no checkpoints, so the log's was behind the manifest of an earlier epoch. `HighWaterMark.fits` took that for proof of another history, and replayed nothing.
[Before there was a salvage](forced_recovery_drops_journal_tail.md), these writes were lost too.

**Fix** (ffd8dec7). A `Graft` gives a region the baseline's manifest as its checkpoint on either of two proofs.
- An entry behind the damage publishes it, with the same key and claim.
- Its writer owned the region in this log, and the log has reached its last entry and its finished deletes. That covers a damaged checkpoint and a deposed leader's upload.

The manifest must also fit the log before the damage, since that may be another voter's. Counting only finished deletes [was a mistake](salvage_replays_over_purged_delete.md).

**Tests.** Both cases of `NewestManifestTest.soItDoesAfterTwoFlushes` failed without the fix. `SalvagedStateTest` and `BaselineTest` have the manifests that must not be taken. The script holds. So did one that salvages
the latest disks after another history has flushed twice, in the same epoch or a lower one: nothing was replayed.

**Cost.** A salvage waits until its replica has read the baseline, which a leader needs anyway. No format changes.

**What is left.** [Damage that takes the checkpoint and the other proof](salvage_drops_writes_after_damaged_checkpoint.md). Also, from reading: if the store has lost the manifest of a delete whose checkpoint lies behind the damage,
the region's entries are given up, as they are not known to follow the delete.

**Not chosen.** Replaying every checkpoint behind the damage. A lost claim may have fenced one, and the region would then go on from a manifest that is deleted, or that lacks a later flush.
