# Replay by region: extents and slots, and no Raft log on disk to read

Small entries are now [regrouped by region](replay.md), which this page rejects. Large ones still have slots. A node with many topics also [merges its extents](large-log-nodes.md).

## The problem

200 regions share a topic, entries are often one row, and a move must cost the region's own bytes.
A lagging replica must catch up, a damaged entry must be repaired, and a region that cannot flush must
not pin the others' bytes. Each of these could have had a mechanism of its own.

## The observation

A committed (region, sequence) never changes its bytes. So copies of it can overlap, come from any
peer, and outlive any change to the Raft log. That gave one structure, the *extent* (consecutive entries
of one region in one file, with a 12-byte slot each), and one reader for all four jobs:

- Replay reads slots, then entries.
- A snapshot is only the regions' states. The replica then fetches the entries that it lacks.
- A repair is the same fetch, for one entry and the page after it.
- A side file is the same read, written out again locally.

Nothing ever reads Raft entries back from disk but the start-up, so there is no index by Raft position.
A replica that is behind the leader's 32 MiB in memory takes a snapshot, which skips all that was flushed.

## Options that were weighed and not built

| Question | Rejected | Why |
| --- | --- | --- |
| When are records judged? | At the leader, before logging | It needs speculative state, and an undo when entries are truncated. Logging frames as they came costs only the bytes of resends and refused records |
| How is a region's next entry found? | A back-pointer in each record | Frames would be rewritten on each replica, and reading forward would mean walking the whole chain first |
| | Segments sorted by region, as in BookKeeper | Every byte would be written twice, and nearly all bytes are never read |
| | Building the index on first read | With a move a second, every segment is read |
| What is checksummed? | The frame alone | Checking one row would read a frame of hundreds. The slot's own checksum costs a second pass over hot bytes |

## Catching up: three tries

1. Fetch every missing entry, a file for each region, and only then take the snapshot. It worked at
   5M points/s on one topic, but the last round took 0.45 to 0.5 s and the leader's tail lasted 0.6 s.
2. Let regions share files and syncs. The last round fell to 0.25 s at 8M points/s. Then the pinned
   log scenario wrote about 300 MB/s, a follower fell behind once, and it jumped from snapshot to
   snapshot for as long as the load lasted: any fixed round loses to some rate.
3. Take the snapshot first, follow the log, and fill the gaps behind. One jump for each stall.

I had rejected the third at the start, because dropping the old tail could drop the last sound copy
of a committed entry. By then snapshots carried the ends of recent terms, so a follower first applies
all of its tail, and falls back on the second way if it cannot. A replica with gaps is not in sync,
and cannot commit the removal of a voter. A recovery still fetches first.

## Where this departs from the starting design

The design asks that the index not grow in memory with the retained log. Slots do not: they leave memory
with each segment. But one extent of about 120 bytes stays for each region in each retained file: by
arithmetic 0.4 MB for 200 regions at the default budget, and 4 MB behind 10 GB. A binary search over
directories on disk would remove it. I kept the extents because pins, live bytes and holes are then plain
questions to a list, and the retained log is bounded by the budget and the write buffers anyway.

## Trimming, and one trap

Asking for flushes "while the topic is over its budget" looks right, but one stuck region that alone
exceeds the budget would then make all its neighbours flush at every segment. So files fall behind a
horizon, and only those ahead of it count toward the budget.

The whole-cluster simulator found an idle topic holding 84 KB against a 32 KB budget with nothing pinned.
The newest index file named a segment for entries that were not yet applied when it was written, and
with no traffic no newer one came. An idle node now writes one.

## A disk that was really full

The full-disk scenario first limited the size of files, which fails writes but never shows little free space.
On a 24 MiB file system with the object store away, the log refused writes as it should, and then went on
refusing them after the store was back. All its entries lay in the open segment. Only regions in closed
segments are asked to flush, and with no writes that segment would never fill. The seeded test had missed it
because its segments are a fiftieth of its disk.

Closing the open segment when room is short freed the leader and not its followers. Their index file still
named the segment for entries that were unapplied at the time, and the rule that writes a newer one looked
only at full-sized segments. Both rules now take any segment over a 64th of the reserve while room is short.
With the default sizes the fault needed a disk with less than 64 MiB to spare above twice the reserve.

## The pinned log, measured before keys were numbered

mvn -Dquick -pl testing/system-tests -am package -Dtest=PinnedLogTest -Dskerry.full

200 regions share one topic on real processes, with rows of 1 KB, and every point is checked. The full
size needs 36 GB of disk. Each table is from one run on a 32-core machine that was busy with other work,
with the log's files in the page cache.

| One region idle, one unable to flush | |
| --- | --: |
| Budget | 268 MB |
| Written to the topic | 5,469 MB |
| The stuck region's own entries | 5.4 MB |
| Retained at the end | 372 MB |
| Largest log directory at any time | 393 MB |

| Moving a region with 1 MB in 1,000 entries, five times | Log of 0.1 GB | Log of 12 GB |
| --- | --: | --: |
| Time for the whole move, median (range) | 39 ms (32 to 65) | 36 ms (33 to 42) |
| Sent by the log | 1.03 MB | 1.05 MB |
| Read from the log's files | 0.99 MB | 1.06 MB |

The bytes read are those asked of the kernel. From a cold disk each entry costs at least a 4 KiB page.
