# Deletes

Positions have given way to [serials](settling.md#serials), and the purge now [rewrites single files](chores-of-old-regions.md).

## The problem

A customer's erasure, a wrong batch and a cardinality explosion could not be removed. A delete must
be ordered with writes in each of 12,000 regions, while they move, and must end with the bytes gone.

## Ordering

Only the last option was built.

| Option | Against it |
| --- | --- |
| A new kind of log entry | Buffers, replay and followers would all need to know of deletes, on the hot path |
| A cluster-wide list of selectors that reads apply | It hides later writes too, as points carry no time of writing |
| **A flush, then a tombstone in that checkpoint's manifest** | Each region that it reaches writes a file and a manifest |

The checkpoint is already fenced by the log and ordered with the entries. The manifest keeps the id of
the last delete, so a new leader or a stale one cannot apply it again. The request itself is in the
cluster's settings, and the controller surveys the nodes only while one is under way.

A tombstone was first to name its files, which for 2,500 files and 256 deletes is many megabytes in every
manifest. But a delete covers exactly the files that exist when it commits, and only neighbours are
merged, so two positions are enough. The one trap is a merge across the tombstone's end. That merge has
applied it, and its output holds later writes, so the end must move to before the output.

## Purging

Rewriting every covered file would make one meter's erasure rewrite seven years. A purge first looks the
selectors up in each file's index, and rewrites only on a hit. It rewrites all the parts of a merge
together, since they share one list of keys, and a part can hold a label without any of its points.

Labels hid in three more places: replaced files, old manifests, whose tombstones hold the selector, and
the settings. So a region is purged only once a listing shows its old objects gone, and the settings
then drop the selectors. `RemovalTest` searches every object in the store for the label.

## Times

One run each on 3 storage nodes and a directory store, with `--deletion-delay 1s`, on a busy machine. No
partition label narrowed the deletes, so each reached every region.

| | 1,000 series, 10,000 points, 24 regions | 400,000 series, 10M points, 1,200 regions |
| --- | --: | --: |
| Delete one device | 0.29 s | 2.05 s |
| Purge it | 0.62 s | 5.24 s |
| Delete a tenth of the series | 0.30 s | 1.16 s |
| Purge them | 0.58 s | 6.42 s |
| Count one metric's points: before, under the second tombstone, purged (best of 5) | 0.03, 0.02, 0.02 s | 0.14, 0.07, 0.05 s |

The first count ran on colder JVMs, so these show only that one tombstone costs a read little.

On MinIO, with a follower for each of 24 regions, `bench` wrote 100,000 points/s and made 70 moves in 35 s.
Beside it, 500 series were written and deleted 40 times, and purged 8 times. A delete took 0.42 s at the
median and 0.57 s at most, and a purge 1.4 to 2.6 s. No leader or follower showed a deleted point, and
all 3.5M others read back. Deletes at that rate are costly:

| Beside the load | Storage nodes' CPU | Files flushed; merged |
| --- | --: | --: |
| Nothing | 19.8 s | 24; 0 |
| The same writes and reads, with 32 flushes in place of deletes | 54.3 s | 750; 48 |
| The deletes and purges | 94.6 s | 942; 840 |

Deletes finish in the order of their ids. That keeps progress to one number for each region, but a
region that has no leader holds up the answer to every delete.

## Planted bugs

| Bug | Of 20 `REMOVALS` seeds, failed |
| --- | --: |
| `merge-ignores-tombstones`, `purge-finds-nothing` | 20 each |
| `delete-before-flush`, `tombstone-covers-later-files` | 19 each |
| `tombstone-covers-merged-files` | 17 |
| `delete-answered-early` | 5 |
