Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A forced recovery replayed another history's entry after a finished delete

Admitted in the manual, and shown on real processes by an independent test of 36216920. 0.5.0 has it too.

**How it showed.** After an unnoticed rollback the cluster finished a delete. The latest disks, on which the region had moved twice, were put back and forced on, and the deleted point showed.

**Cause.** The delete's manifest was of a lower epoch than the log's, so it passed for a deposed leader's upload that was never committed.

**Fix** (7acb61e0). The baseline notes the latest delete of each manifest that reached the region and finished. A log of the same history has a checkpoint with that delete. One that lacks it replays nothing.

**Test.** `BaselineTest.anEarlierEpochsManifest…`, which failed with the fix switched off. The script holds.

**Cost.** A fourth number in such a checkpoint's origin. Level 3 only.

**What is left.** The check says nothing if the log's checkpoint is from before level 3, for a child's first manifest, or once the delete is purged or has left the settings' list. A flush with no delete is still unnoticed.

**Tried first.** Noting it in `RecoveryBaseline` failed the simulator's `ManifestsShowDeletes`, which takes any difference from the plain baseline for a mended manifest. It is now part of the plain baseline.
