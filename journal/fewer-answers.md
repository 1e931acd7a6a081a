# Ten answers a second, where one was meant

## The problem

The log [holds back its answers](receipts.md) for a second, so that a storage node applies its entries in bulk. Yet in [the slice's profile](warm-up-and-profiles.md#where-the-time-went), an eighth of a loop's samples lay on a few instructions of the commit's path,
each the first read of one of a region's objects. That was too much for one visit a second, so we counted the answers on the log's leader.

| What released the answers | For each node and second |
| --- | --: |
| The commit of a hurried batch | 3.9 |
| The arrival of that batch, just before | 2.9 |
| A confirmation for a reader on the storage node | 1.8 |
| A checkpoint, a flush's hurry, a replay and the rest | 1.3 |

Each answer has the node visit all 80 regions, through about twenty objects each, with cold caches.

## The change (55b099f7c)

- A hurried batch and the earlier ones get one answer, at its commit.
- A confirmation no longer takes the answers along. The node applies what the read needs, as it does for [a gateway's confirmation](cost-of-a-message.md).
- Nor does a notice of headroom. With under 16 GiB free, each topic sends one to each owner every second. The slice had none.
- A node asks after 256 KiB, not 96. Its send window asks about as often, and is unchanged.
- A read looks only at the records of the regions that it waits for, since more batches are now unanswered.
- A leader counts each region's bytes only if the topic holds more than the disks' room. That took a fifteenth of its loop on separate machines.

No message changed, so it works beside 0.9.0. The price is that an answer holds up a loop for up to 2 or 3 ms, by arithmetic, in place of one. `ClientsTest` covers the log's part.

**Its own gain was not measured apart.** By the profile it is at most 0.4 cores of 5. All groups of a cluster share the log, so its part shows only between runs, and those differ by more. The answers were not counted again.

## Not built

| Idea | Worth, by the profile |
| --- | --: |
| Touching every region's objects before an answer is applied, so that the misses overlap | 0.15 cores, for a method in seven classes |
| Keeping the rows' times from the frame, where `RegionChanges` decodes them again | 0.1 |
| One notice of headroom for all of a node's topics | Up to 40 messages a second for each storage node, on small disks |
