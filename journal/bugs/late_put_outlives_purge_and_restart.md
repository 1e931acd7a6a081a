# An upload that timed out outlived a purge and a restart

Since 0.9.0 [a purge waits out the doubt](../uploads-in-doubt.md), and nothing looks for late uploads afterwards.

The fix for [late_put_outlives_purge](late_put_outlives_purge.md) left it. That bug's script showed it on real processes, with a restart added.

**How it showed.** The store sat on an upload. A customer was purged, and the storage node restarted. The store then applied the upload, and the customer stayed there until the next sweep.

**Cause.** Only the process that had made an upload knew that it was in doubt. A move or a split lost that knowledge too.

**Fix.** For 15 minutes, a new leader lists its region and its ancestors every 10 s, if a delete of the last three hours has reached it and a purge has begun (`LateArrivals`). An object that appears under an earlier leader's key has had no reader.
It is deleted at once, but only if the ordinary sweep finds it to be garbage, so the fix changes when an object goes and never whether.

After a crash the upload may be there at the first listing. That look takes what no stored manifest names, and any manifest that has outlived its files or a purge of its tombstones.

**Test.** `ErasureTest.aFormerLeadersUploadThatLandsAfterThePurgeGoesWithinSeconds`, while the leader is down, after a failover and after a split. It also checks that replaced files stay for their readers.

**Cost.** At most 180 listings for each such region, and as many for each of its ancestors. At first it also [broke slow exports](failover_after_purge_breaks_export.md).

**A first mistake.** Looks were compared only with each other. A repeated upload has the key of the file that the purge deleted, and if both fell between two looks, nothing seemed to have arrived.
`ErasedLabelTest` found that. A look now also goes by the purge's last listing.

**Not chosen.** Deleting all of an earlier epoch's garbage at once would fail reads and backups at every move. Listing every region after every purge would be two million requests an hour at 12,000 regions.
Listings have no times, and a store may date an upload by its start.

**What is left.** The object is in the store until the next look. [A wait or a fence](late_put_outlives_purge.md) would be needed, and neither is built.
