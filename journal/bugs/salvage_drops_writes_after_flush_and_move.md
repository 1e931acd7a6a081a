Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A salvage dropped the writes after a flush and a move

**Found by.** An independent test of aa85dc69, on real processes. That commit caused it, and no release has it.

**How it showed.** A region flushed, moved and took 20 more writes. Two log disks were lost, and the survivor's journal was damaged before the flush. After `force-recovery` none of the 20 was left.

**Cause.** A `Graft` takes claims and records from behind the damage, and no checkpoints. So the log had a later epoch than a manifest that was noted as committed, and lacked its checkpoint.
`HighWaterMark.fits` took that for proof of another history, and replayed nothing.

**Fix** (7bceba06). An origin no longer says whether its manifest was committed. That also removes `second_force_forgets_committed_manifest`, in which a second `force-recovery` lost the mark.

The notes still hold up a log that is not forced. They cannot hold up a salvaged one: a baseline voids the notes before it, a forced topic commits no checkpoint of a later epoch, and only a forced topic is salvaged.

**Test.** Both cases of `NewestManifestTest.aSalvagedLogKeepsTheWritesAfterAFlushAndAClaim` failed without the fix. It takes the place of the test of the mark.

**Cost.** [`forced_recovery_takes_lower_epochs_manifest`](forced_recovery_takes_lower_epochs_manifest.md) is open again for a forced log.

**Not chosen.** Having a `Graft` take checkpoints instead. The damaged batch may hold the checkpoint, as in the test's second case.
