Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# A lost manifest of a delete cost the writes after that delete

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** The store lost the manifest that recorded a finished delete, and two log disks were lost. The survivor held a later write, and `force-recovery` dropped it.

**Cause.** Only the lost manifest said which entries came before the delete. To bring back no deleted point, the command skipped them all.

**Fix** (36216920). From format level 3 a checkpoint in the log names the latest delete of its manifest. The command's new manifest names the latest that it made up for. If the survivor's checkpoint has that one, the
region goes on from the checkpoint's sequence. Otherwise it skips the log, as before.

**Tests.** `BaselineTest.aManifestThatMakesUpForADelete…` and `LostManifestTest.fromLevel3…`. Both failed with the fix switched off. The script holds.

**Cost.** About 30 bytes in each checkpoint. It waits for `upgrade --finalize`, since 0.5.0 takes the whole name for a key.

**What is left.** What the lost manifests alone listed is lost. A survivor that had not heard of the delete loses its entries, of other series too. The earlier manifest has earlier resend marks, so a part that
was logged both before the delete and again after its flush would be applied; that is from reading.

**Not taken.** A checkpoint later than the last manifest in the store need not have the delete, so versions alone do not tell. Applying the delete to the replayed entries would drop later writes to its series.
