# After a rollback to 0.4.0, purges waited for good

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A node that had answered one purge was rolled back, and the next purge never ended.
- **Cause:** The controller remembered by id that the node could answer, though its process had changed.
- **Fix:** 2d05c6c9. The release is [looked up for each process](purge_passes_over_returning_node.md). The sweep of late uploads had the same mistake, and uses the same answer.
- **Test:** `ErasureTest.aNodeThatIsRolledBackToAReleaseWithoutWipesIsPassedOver`. Seen to fail without the fix.
- **Cost:** See the other file.
