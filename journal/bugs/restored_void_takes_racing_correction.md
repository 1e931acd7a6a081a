# A restored void takes a correction that is written beside the restore

Open.

**Found by** the author of [the earlier fix](restored_void_takes_later_correction.md), by reading, and shown by an independent test of that fix.

**How it showed.** A correction to 77 was written while a proxy held the restore's import. The restore exited with 0, and the replica's 2 showed.

**Cause.** `RestoredVoids` looks for corrections before it sends a void, and the two steps are not atomic. Only data from before format level 6 has voids. A second look cannot tell, since the void has replaced the correction by then.

**Tried, and undone.** Commit 131f00f45 sent the voids last, and only for times at which the series then showed nothing, on the guess that a void does no more than make a replica's sample show. The script held. But a void also makes `Skew` judge that sample as a correction, and `SavedPairsTest` found another `increase` for 2 of its 300 pairs after the restore. A wrong answer with no race is the worse bug.

**Not tried.** A key for imported voids that ranks beneath plain points, as revisions rank above them. It would close the gap, but merges, exports and the search of a delete by replica would all have to know it.

**Test.** The script of this name, which is expected to fail.
