Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# Open: a salvage replays over another history's delete if the log's checkpoint has no origin

**Found by.** The author of [the fix for old deletes](salvage_drops_writes_after_restore_and_old_delete.md), as what that leaves, with
a script.

**How it shows.** As [`salvage_replays_over_purged_delete`](salvage_replays_over_purged_delete.md) did, in a restored cluster whose region has not flushed since. The erased series is back. One flush after the restore prevents it.
From reading, the same goes for a checkpoint from before `upgrade --finalize`, and for a delete that is not purged.

**Cause.** Such a checkpoint does not say which deletes it has, and its manifest is deleted. So a `Graft` cannot tell an old delete from one that another history applied.

**Tried.** 80e84610 took every delete for another history's. That lost acknowledged writes after far fewer faults, and was undone.

**Not tried.**
- Having a restore's baseline name each manifest's deletes. That would not help after an upgrade.
- Refusing a manifest that has a delete and is two versions ahead, as a purged one is. That would miss a delete that is not purged, and give up the writes of a log whose damage takes two checkpoints.
