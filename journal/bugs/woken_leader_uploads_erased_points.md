# A woken leader uploaded erased points after the purge

- **Found by:** An independent test of deletes, retention and tokens.
- **How it showed:** A leader froze in a flush and was replaced. It woke, the delete was `purged`, and the flush then stored the customer.
- **Cause:** The store was swept before the nodes were asked to wipe, and never again. A node answered whatever it was uploading.
- **Fix:** 081af9ba. The controller asks a node to wipe only once it no longer reports a region that it has lost. The node answers only once its ended epochs' uploads are over. Then each region that has had another leader, or a parent, deletes its earlier epochs' garbage (`SweepLate`).
- **Test:** `ErasureTest.whatADeposedLeaderUploadsAfterThePurgeOfItsRegionGoesToo`, which covers the second sweep. Seen to fail without the fix.
- **Cost:** Two new messages, a field in `Wiped`, and one more listing of most regions for each purge. A find adds a deletion delay to a purge that is not hastened.

Having the deposed node delete its own uploads would not do: it may crash first, and cannot tell whether a manifest in doubt counts.

The second sweep is left out while a storage node runs an earlier release. A put that timed out, and that the store applies after the second sweep, stays until the region's next round.
