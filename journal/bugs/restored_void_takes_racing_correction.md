# A restored void took a correction that was written beside the restore

**Found by** the author of [the earlier fix](restored_void_takes_later_correction.md), by reading, and shown by an independent test of that fix.

**How it showed.** A correction to 77 was written while a proxy held the restore's import. The restore exited with 0, and the replica's 2 showed.

**Cause.** `RestoredVoids` looked for a correction and then sent the void, and the two steps are not atomic. It sent every void, though all that one does is make a replica's sample show, which mostly shows anyway. Only data from before format level 6 has voids.

**Fix.** A region's voids are set aside until all its other points are stored. One is then sent only if the series shows nothing at its time. So no void is sent for a time that an export shows, which is where a correction is written.

**Cost.** The restore holds a region's voids in memory, and waits for its requests once more in such a region.

**Left.** Where the sample would pass for a twin, the void is a restored point like any other. It replaces a point that is first written at that very time between the look and the import.

**Not chosen.** Never sending one, and naming the hidden samples: that trades a race of milliseconds for a restore that is never exact. A key for voids that ranks beneath plain points would close the gap, but merges, exports and deletes by replica would all have to know it.

**Test.** `MatchRestoreTest.aVoidIsSentOnlyWhereNothingShowsThatCouldBeCorrected`.
