Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# Open: a salvage drops a region's writes if the damage takes its last checkpoint

**Found by.** The author of [the fix for checkpoints behind the damage](salvage_drops_writes_after_two_flushes_and_move.md), as what that leaves, with
a script.

**How it shows.** A region finishes a delete, moves and takes 20 writes. Two log disks are lost, and the survivor has a bad byte in the delete's checkpoint. None of the 20 is left.
From reading, the same can happen without a delete, if the damage takes the last checkpoint together with its writer's claim or the last entry that it flushed.
The delete need not have finished, and may be purged: [every delete in the lost checkpoint counts](salvage_replays_over_purged_delete.md). So does one in a deposed leader's upload.

**Cause.** Nothing that is left shows that this log committed the manifest, and `HighWaterMark.fits` takes it for another history's.

**Why the fix stops there.** The writer's claim alone would pass the script. But a storage node that is paused or cut off can keep its epoch in one history while another history moves the region. Its manifest then
has a delete or entries that the other log never saw, and that log, damaged at the same place, looks just like this one. A replay would bring back deleted points or undo flushed writes.
