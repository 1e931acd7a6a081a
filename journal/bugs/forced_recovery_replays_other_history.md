Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A forced recovery replayed one history's entries over another's manifest

Suspected from reading by the developer who told the log's histories apart, and shown on real processes before this fix.

**How it showed.** Every log disk went back by five writes, of which the store had no trace. The cluster served, wrote and flushed. Then the latest disks were put back and forced on. The region could not be read
for the 40 s that the script waited.

**Cause.** The log took the manifest's sequence for its own, and the entries after it were replayed without those that defined their numbers. Readable ones would have overwritten later writes.

**Fix** (36216920). From format level 3 a manifest names its origin: a checksum of who claimed its epoch, and the region's last entry at that claim. The baseline passes that on. The log replays nothing over a manifest if it gave that
epoch to another process, has more entries than a later epoch began with, or lacks a checkpoint that an earlier epoch committed. Entries also [name their numbering](forced_recovery_drops_sound_entries.md), so none is read with another's.

**Tests.** `BaselineTest.aManifestsSequenceCountsOnlyInItsOwnHistory`, of which the three foreign cases failed with the fix switched off, and `KnownNumbersTest`.

**Cost.** `skerry-manifest` 4. `force-recovery` reads each manifest once more. The survivors' unflushed entries of such a region are given up, since nothing orders them among the other history's writes and deletes.

**What is left.** If the other history's manifest is its first, is of a lower epoch than the log's, and the manifest before it is still stored, it looks just like a deposed leader's upload. So does a later epoch that began
with as many entries as the log has, and has not flushed them. Entries are then replayed, under their right series, and may undo a write or a delete of the other history. Before the upgrade is finalized, no manifest names its origin.
[A later fix](forced_recovery_takes_lower_epochs_manifest.md) tells the lower epoch's manifest apart if its commit was noted.

**What failed.** The origin first went in the manifest's key. Every test passed, but the `backup` command of 0.5.0 checks no format level, would have seen no manifest in such a store, and would have stored an empty backup.
It stops at a version that it does not know.
