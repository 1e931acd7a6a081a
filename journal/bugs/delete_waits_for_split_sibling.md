# A delete waits for the other regions of a split

**Open.** Found by an independent test of [an earlier fix](known_delete_waits_for_unrelated_region.md), on real processes: [its script](../../testing/known-bugs/scripts/delete_waits_for_split_sibling.py). 0.5.0 has it too.

**How it showed.** A region was split, and the store refused one child's files. A delete that its partition label pinned to the other child got no answer in 40 s, and stayed `applying`. With two formatted regions and the
same fault it got 204. With no fault, a delete of one site flushed all 32 descendants of a region. No delete was answered early, and no point was lost.

**Cause.** `Deletes.Reach` names only the regions that the cluster was formatted with. `Services.reaches` and `DeleteKeeper.owes` ask it about a region's first ancestor, so every descendant owes the delete.

**What was tried.** The reach also carried the delete's partitions, and both places tested them against the region's range. The script then held, with and without its control. But the purge broke, with no fault at all:
after a flush, a split and a pinned delete, `clean_tombstones` had not answered in 70 s, where it takes 2 s today. The delete stayed `purging`, and the parent's file with the deleted points was still stored. So it was not landed.

By the code, a parent's folder is emptied only when no stored manifest of any descendant names its files. It is the tombstone that makes a sibling take part in a purge: it then rewrites the shared files first, and deletes its replaced
manifests at once. Without one it reports the purge complete, and the pinned child waits for the sibling's background rewrite and `--deletion-delay`.

**What a whole fix needs.** The rest is from reading.
- A sibling must take part in the purge of a delete that it never applied, for as long as it or one of its stored manifests names a shared file.
- `RecoveryBaseline.lacking` and `StoredRegion.withFinishedDelete` must use the same narrower reach. Otherwise a forced recovery takes a sound sibling for one whose manifest the store has lost.
- The partitions may count only from format level 3, since a node of 0.5.0 would go on owing a delete that the controller has finished. They need a bound too: a delete can have 4,096, and every change sends the list to every node.

That changes the delete, the purge and the forced recovery together. A mistake there keeps erased points or drops acknowledged ones, which is worse than this wait.

**Not chosen.** Narrowing only the controller's wait. A finished delete is never begun again, so the sibling would lack it until its next leader, and the purge would wait for that.
