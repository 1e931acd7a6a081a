# A delete waited for a region that could not hold its series

- **Found by:** An independent test, after the manual had admitted it.
- **How it showed:** With one topic's quorum lost, a delete that was pinned to a region of another topic got no answer.
- **Cause:** The controller waited for a report from every region, and only a leader reports.
- **Fix:** 2d05c6c9. It counts a delete as applied in each region that the delete does not reach.
- **Test:** `ErasureTest.aDeleteWaitsOnlyForTheRegionsThatItReaches`. Seen to fail without the fix.
- **Cost:** None known.

Deletes are applied in order, so one that waits for the region still holds up those after it. A purge still needs every region. A delete also [waits for the other regions of a split](delete_waits_for_split_sibling.md).
