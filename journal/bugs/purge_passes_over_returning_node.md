# A purge passed over a node that returned before an upgrade was finalized

- **Found by:** An independent test of the operator's tools.
- **How it showed:** At format level 1, a delete turned `purged` as a stopped node rejoined, with the erased label still in that node's cache.
- **Cause:** A node was taken for one of 0.4.0, which cannot wipe, if it had not answered 5 s after the purge, whether or not it had been asked.
- **Fix:** 2d05c6c9. The controller reads each process's release from `formats/nodes/`. That replaces the timeout, and the field in `Wiped` that told 0.5.0 from 0.6.0. A node with no record is waited for.
- **Test:** `ErasureTest.aNodeThatReturnsBeforeAnUpgradeIsFinalizedIsNotPassedOver`. Seen to fail without the fix.
- **Cost:** Until an upgrade is finalized, a purge lists that folder when it meets a new process.
