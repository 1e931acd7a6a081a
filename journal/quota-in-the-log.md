# A quota in the log for a region that cannot flush lost

## Problem

Requests are admitted whole. So once a region that cannot flush has filled and closed, [every shuffled request gets 503](bugs/closed_region_refuses_shuffled_writes.md). An earlier overflow into the log
(a90baf2a) caused four bugs. Two came from having no bound, or perhaps did: the log's disks filled, and a node ran out of heap. One came from guessing whose fault a failed upload was. The fourth was that the region could not be read.

## The trial

f18c0fbe needs no verdict on the store, so it covers hung uploads and refused manifests too. A region that would close goes on logging without applying, until a quarter of the write buffer waits in the log. That took 20 lines. 4b3f4cfa removed it.

In the simulator, the store refused the files of one region of ten, in a buffer of 1 MiB. That region got a write of 1 KB every 100 ms, and the others as much between them.

| | Writes stored before the first refusal | The region can be read |
| --- | --: | --- |
| Without the quota | 363 | Throughout |
| With it | 710 | Until write 457, and then not while the fault lasts |

`closed_region_refuses_shuffled_writes` still showed its bug with the quota.

## Why it lost

A read must include every acknowledged write, so a region with entries that it cannot apply answers none. Every query over the whole fleet needs it. The quota puts the 503 off for about as long again. In return
those queries, and the region's alert rules, fail from before that moment until the store is mended. A 503 loses nothing, since agents keep their data and send it again. A larger quota only changes the numbers.

A [held region](../docs/controller.md#held-regions) is different: it cannot be read anyway.

The way to keep both reads and writes is a second home for files, such as the node's own disk, with the log keeping the entries. Followers and the next leader would need it too. [It was built later](spilled-files.md).
