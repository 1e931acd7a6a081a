# Volumes, and the list of files

This builds the index of [the design for level 4](formats-of-level-4.md), and departs from it in four places.

## The problem

Only a file knew its series. So a read opened every file in its range, at two GETs each, mostly to find nothing: 60,563 GETs for one meter's year on a node of 0.6.0.
A look-up with a matcher read the headers of all matching chunks, which lie among the values, and so fetched the data. And each flush stored the record of every file again.

A cold list of label names fetched 1.5 times all that was stored. That was only the prefetch, which read chunks that no such list needs. Mending it needed no index.

## A volume is a series file

The design gave volumes a format of their own: keys, postings, sets of metrics and files, and a filter. But a series file already has sorted keys, postings, a list of metrics that can pass a million,
and runs of times that are stored once however many series share them. So in a volume each series has one point for each file that holds it, and the point's *time* says which file. Writing, merging,
checksums, caches and key selection are the code that data files use.

The time also says when the series begins and ends in that file, to a 4,095th of the file's span, and the width of its widest gap between chunks, as a power of two.
The design would have opened the files at a range's two ends. With a file for each month, "the last 30 days" has nothing but ends.

| What a volume could keep of a series in a file | Why, or why not (by reasoning; only the last was built) |
| --- | --- |
| That it is there | Opens both ends |
| Every chunk's bounds | Exact, but up to 2% of the data by itself when clocks jitter |
| Exact first and last times, as values | Values are not shared between series: about 15 bytes for each series and file |
| Rounded bounds and the gap, in the time | Series that report alike share a run. What rounding leaves in doubt is asked of the file |

A look-up lists a series if a chunk's bounds overlap the range, or near deleted points, if a point is left in it. From a volume each series gets a yes, a no or a doubt, with its own deletes and cutoffs taken into account.
So one pending delete or one retention rule does not send a region back to its files. A file is opened only with matchers for the series in doubt.

**The filter is not stored.** A volume of Tidewire's has 5 to 60 kB, and one GET brings it as soon as it would bring a filter. The filter is made from it then, and lives in the memory cache.

**Any file can be described,** not only settled ones, since a young region's recent files are much of it. They wait until they are 1 MiB and 1% of the region, and [since 0.9.0](after-the-commit.md#what-was-changed) until they are not among its newest eight.
A provisional file with over 16,000 series at under 32 bytes each is left out: it is little more than its own index.

## A volume holds nothing of its own

In the design it held its files' records, so its loss would have lost a year. Here a read that meets a damaged volume opens the files, and the leader makes another. Backups leave volumes out,
and a restore pays one read of all files for that.

Indexing is one of a region's rewrites, the last in line. So no file is replaced while it is being described, and a purge need only wait until the volumes that name replaced files are gone.
A new volume is made from the old ones and the new files, so a data file is read for it once. It costs a PUT and a checkpoint. The children of a split take their parent's volumes, and
rewrite them without each other's series.

## The list of files

The records of lasting files go to an object of their own once 32 have gathered, and a manifest names runs of it. Only saving and loading know. It is stored by the same rewrite, so no flush waits for it.
Loading a manifest takes one more round of GETs, which writes [do not wait for](writes-before-replay.md).

This is primary state, and weaker than what it replaces: a damaged manifest was mended by the next flush, and a list lasts for weeks. So it is stored twice. A leader stores it again if a copy is bad
when it loads, or missing when it sweeps. Damage to both copies between two loads stops the region, as damage to its manifest does.

## Measured

`tools/bench/history cold DIR --meters 10000 --months 13 --flush-days 7`: 1.14G points in 1,091 files, in 69 of 80 regions on one node, behind 25 ms a call, on six cores of a busy machine.
Both builds read the same settled files, and one ignores the volumes. Three runs each. The benchmark's warm-up loads the volumes, so for these runs a patch dropped them from both caches before the question.

| Cold | Without volumes: ms | GETs | MB | With: ms | GETs | MB |
| --- | --: | --: | --: | --: | --: | --: |
| A meter's year, with its site | 207-253 | 62 | 0.7 | 242-253 | 53 | 0.7 |
| Without its site | 887-946 | 1,567 | 8.8 | 254-284 | 121 | 1.0 |
| Metric names | 904-1,066 | 1,530 | 8.0 | 85-110 | 69 | 0.3 |
| A site's meters | 325-364 | 89 | 28.9 | 53-58 | 1 | under 0.05 |

One region through the library, in single runs. Each cell has the share of the stored bytes that a cold call fetches, and the best warm time: first without volumes, then with.

| | 2,500 series on the clock, 60 files | The same with ten minutes' jitter | 120,000 short series with jitter and churn, 8 files |
| --- | --- | --- | --- |
| The volume, of the data | 0.08% | 0.6% | 10% |
| Making it; rewriting the files | 112; 442 ms | 59; 516 ms | 444; 893 ms |
| A device that is not there | 4.9%, 15 µs; 0.08%, 2.4 µs | 3.9%, 15 µs; 0.6%, 2.5 µs | 1.8%, 3.9 µs; 0.3%, 1.3 µs |
| Sites, all time | 4.9%, 21 µs; 0.08%, 4 µs | 3.9%, 21 µs; 0.6%, 4 µs | 0.8%, 482 µs; 0.14%, 139 µs |
| Sites over a range | 3.2%, 14 µs; 0.08%, **44 µs** | 2.6%, 14 µs; 0.6%, **113 µs** | 0.6%, 282 µs; the same |
| Sites of a metric over a range | 12%, 520 µs; 0.08%, 35 µs | 9.6%, 698 µs; 0.6%, 74 µs | 77%, 30 ms; **16%**, 24 ms |

**A wrong guess:** that the index is always the cheaper way. In the last column, sites over a range first took 16% and 16 ms, because a range makes a volume pass over its series, while a file lists its labels from a page or two.
A volume of over 256 KiB is now passed over where its size shows that the files are cheaper. A warm list over a range is still dearer through a small volume, and I left that, since it needs far less cache.

Where series have only some dozens of points, the list of series is itself a tenth of the data, and a look-up that must see them all misses the target of 2%.

## Checks, and two edges

`RegionModelTest` compares every kind of look-up with and without volumes, which it keeps behind the files on purpose. The simulator deletes and damages volumes, and catches three planted bugs within 30 seeds:
`stale-volume`, `purge-skips-volumes` and `sweep-takes-file-list`.

From reading the code, two answers that already depended on how points lay in files can differ:

- A file of 0.5.0 or earlier can list a key that has no points in it. A list of labels with no matcher showed that key for the file's range, and a volume does not.
- A read looks beyond its range for a pair's copies if any key that its labels select has a mark, even under another metric. A file that has only such keys is now not opened.

## The rules in 0.9.0

These add to [the manual](../docs/files.md).

A list with no matcher may include labels from just outside its range.

A leader makes volumes when it has no merge to do, and leaves out the newest eight files while they await a merge. A file that no sound volume describes is simply opened, so losing a volume costs only time.
Backups have no volumes. After a restore, leaders read all their files once to make them.

The records of older files move to a *list*, which is stored twice and keeps manifests small.

Leaders also sweep away the objects that their manifest does not list, but never those of a later epoch.
