# Results that outlive a move describe only files

## The problem

The [result cache](result-cache.md) is on the storage node, so a region that moved was cold. A panel of the fleet waits for its slowest region, and at ten moves a second every refresh met some.
Each computed its whole hour again, and first fetched every file of that hour. So did each warm region of the same scan, since reading ahead went by the task's whole range.
After a kill on a fiftieth of the national day, half to three quarters of slow scans' time was that fetching, and panels took 6 to 7 s.

## What is stored

A leader stores one object beside a checkpoint, with the panels that were refreshed lately. **It says what that checkpoint's files show, and nothing else.** Steps that read a later row are taken out, with any series that only they had.
An heir doubts those times again, and those of every row that it has applied since the checkpoint.

| Other ways | Why not |
| --- | --- |
| Valid at the leader's latest entry, which keeps a few more steps | A forced recovery or a restored log can give that entry up, and a follower can lag behind it. Either would show rows that the region does not have |
| A field in the manifest, as [planned](formats-of-level-6.md#results-that-outlive-a-move) | The manifest would name an object that may never come, and results could not follow a checkpoint later. A name made from the manifest's needs no field, and backups leave it out by themselves |
| Valid at one version of the settings, as planned | Retention's clock is a setting, so the version seldom holds until the next move. The object has the policies' fingerprint and the clock, and the heir doubts what has expired between |
| The times of later rows from the buffers' bounds | One late point stretches a buffer over hours. The region keeps up to 64 ranges for each frozen run. That pass over each entry's times now runs with no reader too. It was 0.10 of 13.8 cores on the full day, where readers had it running anyway |
| From node to node during a move | It does nothing for a failover |

None of these was built then. The last [came later](lists-that-fit.md#the-other-changes), beside the stored object.

**A purge** always brings a new checkpoint, which makes the object garbage. It also waits for a put that is under way. A selector can name a customer in a region that the delete never reaches, so a panel is stored by the SHA-256 of its shape.

That made the shape and the times the whole identity of a panel, where the cache had compared the two tasks. We took that to hold for any panel without a varying scalar. A test of 3,000 random queries said no: a subquery whose window has no inner step is cut to an arbitrary one.
So panels with a subquery are compared as before, and are not stored.

A region that has no object yet is looked at every five minutes, since a board may be opened long after a flush, and old regions never flush. Regions take turns, or a new panel of the fleet would cause 12,000 puts at once.

## Measured

One node of three was killed, with 24 regions, an hour in files and a store that takes 25 ms a call. Then a watched panel of the fleet was asked again. These are three alternating runs on a busy machine.

| | Its time, ms | GETs of files |
| --- | --- | --- |
| Before | 160, 200, 180 | 32, 32, 32 |
| With stored results, and reading ahead only for missing steps | 70, 80, 70 | 8, 14, 8 |

The two changes were not timed apart. What is left is the newest file of each region, which the steps since the flush look back into. A store that is slow in bulk, as after a lost zone, was not run.

With one storage node of nine killed in a slice of the day, and such a store, the longest rule took 2.4 s and the longest board 3.5 s, in one run on a busy machine. None failed.

**The puts** were counted in one calm run of `tools/bench/day bin/skerry 0.06`. Its 720 regions had 335 objects after two minutes, with a median of 21 kB and 10.6 MB in all. Coding, storing and loading them took 4 of the cluster's 1,500 millicores.
That is during the first round, in which every region stores once. The run had 132 flushes, and afterwards there is one put for each checkpoint.

## Which panels an heir gets

There was room for 256 KiB of a region's panels, and the smallest went first, on the guess that those are the wide ones. But a site's panel has one group, and one of the fleet has several.
By arithmetic a national region has about 1 MB of sites' and zones' panels, so the fleet's were the ones left out. On a slice, four of nine refreshes of a new graph of the fleet computed some region's whole hour, which costs as much as 28 warm regions.

Panels now go by the points that each byte would save, and count for less once they have not been refreshed for a minute (dff85aa8). A move hands over up to 1 MiB, and the stored object stays as small as it was.
With that and [the scans' other changes](scans-in-key-order.md), the slice's nodes computed 29% of all panels' steps in their first five minutes, against 37%. It was not measured alone. `KeptResultsTest` holds the order.

## Checks

`StoredResultsTest` compares six panels with and without the cache through moves, crashes, splits, deletes, revisions, pairs, retention, rollups and damaged objects. Its random part missed three of six planted bugs: a pair's neighbours, points that expire meanwhile, and a purge that does not wait.
Each has a scripted case now. The simulator's chaos catches `stored-result-is-stale` in its seventh run.

We had expected a restart to test the heir's own rows. It did not: the object came before the replay, whose rows the cache then heard of as usual. The tests now delay it.

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

A region stores up to 256 KiB of its refreshed panels with each flush, and hands them on when it moves. So after a move or a failover they compute only the steps since then. Those with a subquery or `time()` start afresh.

Skerry never moves a step, so make `start` a multiple of `step`, as Grafana does. An instant query at a new time is not served from the cache.
Nor is a region's result of over a 32nd of `--scan-memory`, or what a query has beyond half of `--result-cache`.
