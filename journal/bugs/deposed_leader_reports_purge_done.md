# A deposed leader reported a purge as done

- **Found by:** An independent test of the purge.
- **How it showed:** A storage node lost the controller for a second or two, and its idle region failed over. A delete turned `purged` while the store still had the replaced file.
- **Cause:** The old leader's manifest was from before the delete, which it took to mean that the delete had not reached the region. The controller believed any node.
- **Fix:** 2d05c6c9 and a8b7ee76. The controller takes a region's purge only from the node that it has placed as leader. A node does not report one while its manifest lacks a delete that reaches the region.
- **Test:** `ErasureTest.aDeposedLeadersReportDoesNotEndAPurge`. Seen to fail without the fix.
- **Cost:** None known.

The node's check alone would not do: the settings keep only the latest 100 applied deletes, and a node of 0.5.0 lacks the check.
