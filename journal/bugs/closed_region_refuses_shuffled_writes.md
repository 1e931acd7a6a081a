# A region that could not flush refused every shuffled write

**Open.** Found by an independent test, on real processes. The fix below was taken out again (c671a854), since an independent test of it found four bugs that 0.5.0 does not have:
[reads failed on a throttled store](throttled_store_fails_reads.md), [queries of all regions failed](stuck_region_fails_fleet_queries.md), [the log's disks filled for all](stuck_region_fills_log_for_all.md),
and [a node ran out of heap](stuck_region_heals_out_of_heap.md). The old bug is a clean 503 that ends with its fault. The trial flush, and the room that a stuck region leaves its neighbours, have stayed. [A bounded quota](../quota-in-the-log.md) lost too.

**How it showed.** The store refused one region's files. The region filled its share and was closed, and every request with one row for it got 503, though the log and the other regions had room.

**Cause.** Requests are admitted whole, and a region's limit applied to all that touch it. It bit before the closing too: a shuffled sender gives the region all of its bytes, so it was the heavy one.

**Attempt** (a90baf2a). A slowed region is *stuck* when its flushes fail and the store takes other regions' files. To find that out, the node flushes a small buffer of another region. A stuck region's limit holds only for
requests that are over three quarters for it. The others go on into memory, and a 32nd of the budget after the closing into the log alone. When the store relents the region catches up, and shuffled writes go on meanwhile unless they double its backlog.

**Its tests,** which went with it: `FloodNeighboursTest` of the storage node and of the gateway. The cases for a stuck region fail without the fix. On real processes, 900 shuffled requests of 120 KB went through a failover of the stuck region with
a buffer of 8 MiB. None was refused, and 1.6 s after the store relented all were read back.

**Cost.** Once entries stay in the log, reads that need the region fail until it has caught up. Before, it stayed readable while the whole fleet's writes stopped. No design keeps both in bounded memory without a second home for files.
The log's disks hold the backlog. The mark is a credit of -1 in an existing field, so no format changed, and a gateway of 0.5.0 refuses as it did (run).

**Wrong turns.**

- [The log as overflow lost once](../hot-regions.md#the-log-as-overflow-lost), for a store that is only slow. So it is kept for a refusal, where no wait helps.
- Leaving entries in the log from 83% of the node's memory made a region unreadable because its neighbours had grown. `MemoryTest` caught that.
- Raising the stuck region's closing level along with the credit let it take the neighbours' room.
- At first any other region's success made a failing one stuck. At the end of an outage that would have let the senders' backlogs in unchecked, so it must fail again after that success.
- A request that had been judged heavy just before the verdict stayed so, and got the one 503 of the first real run.

**Left.** A region still closes to all when its light senders outrun a store that works, when only its manifests are refused, or when its uploads hang and do not fail. A node with one region cannot tell a refusal from an outage.
