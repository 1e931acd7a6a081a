# A delete waited for the other regions of a split

Found by an independent test of [an earlier fix](known_delete_waits_for_unrelated_region.md), on real processes. 0.5.0 has it too.

**How it showed.** A region was split, and the store refused one child's files. A delete that its partition label pinned to the other child got no answer in 40 s. With no fault, a delete of one site flushed all 32 descendants of a region.

**Cause.** `Deletes.Reach` named only the regions that the cluster was formatted with, so every descendant owed the delete.

**Fix.** From format level 5, in a cluster with splits, the reach also lists the delete's partitions. Every descendant still gets the tombstone, since it may share a file with the series. Only two things change:

- A descendant that owns none of the partitions adds the tombstone without a flush.
- If it cannot even do that, the controller answers after 5 s, once the owners have the delete and their followers know of it. The delete stays `applying` until all have it.

So *applied* means what it did, and the purge, restores and forced recoveries are unchanged.

**Test.** `ErasureTest.aDeleteNeitherFlushesNorWaitsForASibling`, which then purges the shared file. The simulator's deletes carry partitions too.

**Cost.** Five bytes of the settings for each partition, until the purge. Each descendant still stores a manifest. A delete with more partitions than half its selectors' characters lists none, which takes a product of several labels' lists.

A delete that was answered while still `applying` would run again if the store then lost its owner's newest manifest and the topic were forced on from the one before. That is from reading.

**What failed.** The first attempt left the other descendants out altogether. The script held, but a purge then waited out `--deletion-delay` with no fault at all: it is the tombstone that makes a sibling rewrite the shared files.
Narrowing what the controller records as applied fails too, since a finished delete is never begun again.
