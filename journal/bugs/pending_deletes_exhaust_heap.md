# Pending deletes filled a storage node's heap

Found by an independent test of deletes, retention and tokens.

**How it showed.** On a node with 80 regions, 30 deletes of 1,000 short selectors made any query end it with `OutOfMemoryError`, after restarts too. So did 75,000 plain selectors after one restart.

**Cause.** The backlog's limit is for one copy. Each region decoded its own copy from its manifest, and compiled its own index.

**Fix** (96ebf417). A node's `SharedSelectors` has one copy of each delete, and one index of all that any of its regions has. A region looks a series up there, and keeps the answers that are its own tombstones. The index is built anew
when a read needs a delete that it lacks, and dropped when the last region gives one up. Manifests of 256 KiB or more are decoded one at a time, so that a start does not hold a copy for each thread.

A new index may file a selector under another condition. So a scan keeps to one edition, and what scans remember of a file's keys counts only for that edition.

**What we tried.** The first version shared deletes through weak maps. `ArchitectureTest` forbids those in code that the simulator runs, so regions now say what they hold. We turned down an index for each list of
deletes, since regions' lists differ, and one for each delete, since a key would be looked up in all of them.

**Tests.** `PendingDeletesTest`, whose two cases failed without the fix: the second region's read allocated 25 MB. `SharedSelectorsTest` checks that sharing changes no answer.

**Cost.** A new or purged delete makes all of a node's regions look their keys up once more, and a key is tested against other regions' expressions too. Reads wait while the index is built, once for the node. Regions with
large manifests open in turn. These were not measured, and the first two proved to be [a bug](other_regions_deletes_slow_reads.md). No format changed, so each manifest still spells out its deletes.
