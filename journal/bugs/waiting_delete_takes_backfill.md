# A lengthening that timed out left a delete, which took a backfill

Found by an independent test of e66bdb6a. No release had it.

**How it showed.** `retention 1y` timed out while a storage node was down. The cluster was stopped, lengthened by `init --retention 1y`, and started. Of about 300 acknowledged points of a backfill,
8 to 80 were gone. A controller that was rolled back to 0.5.0 and asked again lost points too.

**Cause.** The delete of leftovers was an ordinary one, and stayed on record though its change was never stored. Only the new controller waited for it. A region begins a pending delete after it already takes writes.

**Fix** (041f101b). e66bdb6a is reverted, so a change of retention stores no delete. Two guards were weighed, and not built. A flag that waits for pending deletes leaves 0.5.0's flag and controller,
which cannot be taught to. A leader that begins its deletes before its first write leaves one that is cut off, or runs 0.5.0.

**Test.** `LateChangesTest.aLongerRetentionLeavesNoDeleteThatCouldTakeABackfill`, which failed before the revert. The script lost 0 of 303 after it. The form with a rollback was not run again.

**Cost.** [A longer retention shows leftovers](known_longer_retention_shows_gaps.md) again, with a warning. That loses nothing. A lengthening no longer flushes or waits for a region.
