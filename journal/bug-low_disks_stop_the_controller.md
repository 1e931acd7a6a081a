# Open: `low_disks_stop_the_controller`

No fix has been tried. [Its script](../testing/known-bugs/scripts/low_disks_stop_the_controller.py) shows it, and the finder's note follows.

Kind: hang (deadlock: reads and writes down until an operator frees space). Promises: short disks: writes get 503 and regions flush, "through moves and failovers too"; the reserve is kept so that the log can be freed, M5, W4.

Trigger: two log disks have under one --disk-reserve free (6 of 8 MiB; other files took the room), and a storage node is dead with 20 MiB unflushed. A healthy storage node is up. No restart of any log node, no large append, and far above the quarter reserve of the known full-disk stall.
Expected: its regions fail over, are read, flush, and free the log (31 MiB free in the control). Got: they stay "opening" for good; reads and writes fail; /admin/problems says "check the object store and the leaders' logs" and nothing about disks.
Also seen once without mounts (log nodes restarted with a --disk-reserve above the free space, two storage nodes, everything flushed): killing s1 left its regions unreadable until s1 itself came back.
Runs: 3 of 3. Control (1.5 reserves free): holds 2 of 2.

Cause: the controller's state is an ordinary region of topic 0, and Requests.onRequest/disksCanTake -> DiskSpace.leaderMayLog drop its appends like any others once the quorum has under one reserve. The new placement never commits, so no storage node is told to open the regions. Only claims and checkpoints may use the reserve.
Fix: let the control region's appends use the reserve (leader and Follower.thoseThatFit), or fail over without waiting for the append.
Same mistake (read, not run): moves and drains need the same append. A log node that is down counts as a full disk, so one short disk and one dead log node should be enough.

Found by an independent test of the log. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 53 s.
