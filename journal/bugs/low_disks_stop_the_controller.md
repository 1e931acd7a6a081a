# Low log disks stopped the failover that would have freed them

**Found by** an independent test of the log. Two log disks had three quarters of a reserve free, and a storage node was dead with 20 MiB unflushed. Its regions stayed `opening` for good, beside a healthy node.

**Cause.** The controller's state is a region of topic 0, and its appends stopped at the reserve like any others. So the regions' new place was never committed, and nobody opened or flushed them.

**Fix** (be103f95). An entry that has only the controller's records may use the reserve, as claims and checkpoints do. One rule, `DiskSpace.mayUseReserve`, says so for the leader, a follower and a recovery.
The leader logs such an append as an entry of its own, so no write rides along, and stops at a sixteenth of its own reserve. Moves and drains need the same append.

**Test.** `FullDisksTest.theControllerMayUseTheReserveAndWritesMayNot`, at three quarters and at under a fifth of a reserve. Both failed without the fix. The script holds, with and without its control.

**Cost.** The controller's records, a few hundred bytes for a move, now take from the reserve. No format or message changed. It helps once topic 0's leader has this release.

**What it left.** `/admin/problems` did not name low disks until [a later fix](status_hides_full_log_disks.md).
