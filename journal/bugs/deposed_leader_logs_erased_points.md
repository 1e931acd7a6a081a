# A deposed leader's late append put erased points back in the log's journals

- **Found by:** An independent test of the purge.
- **How it showed:** A leader was paused or cut from the log with a write on its way. That series was deleted and purged, and the leader returned. After the purge's 204, the journals of all three log nodes had the label.
- **Cause:** Every replica journals a record, and judges its epoch only once it is committed. The log nodes had wiped their disks before the append came.
- **Fix:** 2d05c6c9. The log's leader puts zeros in place of the entry of a record whose epoch has ended, or that a checkpoint covers. The record keeps its header, so it is judged and answered as before. A second way in was suspected, and a test confirmed it: a follower behind a slow link took itself for level, wiped, and was then sent the erased entries. Log nodes now tell the controller their commits when first asked to wipe, and each begins only once it has the furthest.
- **Test:** `ErasureTest.theLogKeepsNothingOfADeposedLeadersLateAppend` and `aLogFollowerThatLagsWipesOnlyOnceItHasTheErasedEntries`. Seen to fail without the fix. `ErasureUnderLoadTest` (224543ac) searches every file of real processes.
- **Cost:** The log's leader reads each record's header once more, which was not measured. A wipe takes one more round trip. `Wipe` and `Wiped` each have two new fields.

Having the log wipe only after the storage nodes had answered was considered, and not written: an append can sit in a socket's buffer after its writer has dropped it, or its process has died. A log node of 0.5.0 still has both faults.

The script's control twice broke before its delete, and then held twice. With the leader cut from the log in one direction, its write failed. On 0.5.0 one run did the same, with a 504 after 22 s and no failover. The cause was not traced.
