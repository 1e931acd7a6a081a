# Compaction merges only neighbours

From format level 4, what happens when a day has ended is superseded by [settling](settling.md). A *window* here is a day.

## The problem

An old value is in file A and its correction in B. If A is merged with a later C and the result takes
C's place, the old value wins. Time-window compaction invites this, because it picks files by time and
not by age. Late data makes it worse: nearly every flush holds a few points that are hours old, and one
meter with a wrong clock puts a point from years ahead in each.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| A version for each point or chunk | Bytes for each series, where they hurt most, for a rare event |
| Split each flush by window, and merge within windows | A back-fill or a bad clock makes thousands of files from one flush. Capping that needs files that span windows, and then the ordering problem is back |
| **Merge only files that are adjacent in the manifest** | Chosen. Order is kept by construction, and the code refuses anything else |

A file belongs to the window of its median time. Two things keep stragglers from spoiling that. The
manifest holds up to three time spans a file, so a far-off point does not make every query open it. And
a file whose bulk has expired while stragglers would keep it for long is rewritten without the bulk.

The cost is that late points stay in the file that they arrived in, so a read of yesterday may open some
of today's files.

## Like sizes are measured in points

Merging eight files of the same keys gives far less than eight times the bytes. By bytes, the result would
look like its next inputs and be rewritten again at once.

## The limit is heap, not bytes

The first limit was 64 MiB of input. Working through the memory bound showed the hole: a key takes about
10 bytes in a file and about 300 in a merge, so the files of a flood of new series could need 1.5 GB. It
was found by arithmetic, not by a crash. Each file now records an estimate of its share (`0893aa4`).

The estimate adds up over inputs although they usually hold the same keys, so regions with very many keys
merged two or three files at a time, or none. [Ranges of keys](merge-by-key-range.md) later replaced this limit.

Matching the inputs' keys through a hash table was a third of compaction in one profile of a real cluster.
Merging the sorted key lists instead changed compaction by +3%, −2% and −7% in three paired runs of
`bench/buffers-and-files`, so it was dropped, uncommitted.

## CPU and write amplification, before keys were numbered

One node's buffers and files on one thread, with shuffled requests. Times are CPU ns a point, the range
of three runs on a 32-core AMD EPYC that other work kept busy. By default there are 1M series, 32
regions, 500M points and a 256 MiB buffer.

    tools/bench/buffers-and-files OPTIONS

| Options | Apply | Flush | Compact | Write amplification |
| --- | --: | --: | --: | --: |
| None | 9–11 | 15–16 | 0 | 1.04 |
| `--remote-write --batch 2000 --points 80000000` | 150–166 | 63–70 | 0 | 1.00 |
| `--series 10000000 --regions 8 --buffer-mib 128 --points 150000000` | 14–15 | 42–48 | 8–12 | 1.29 |
| `--series 200000 --regions 4 --buffer-mib 16 --points 400000000` | 7–10 | 16–21 | 28–33 | 2.21 |

Write amplification is all file bytes written over those flushed. The first two runs end before most
files are merged, and no run ends a window.

With `--reads`, scans of one metric over all 32 regions take:

| Scan | Series | Points | CPU ms |
| --- | --: | --: | --: |
| One device, all time | 1 | 848 | 0.22–0.31 |
| A site's latest values | 26 | 26 | 0.10–0.11 |
| A zone, all time | 989 | 0.7M | 18–20 |
| The fleet's latest values | 34,928 | 34,928 | 17–19 |
| The fleet, five minutes, mostly from buffers | 34,928 | 3.5M | 180–214 |
| The fleet, all time, mostly from files | 49,493 | 36M | 486–550 |

## The rules as chosen

The sizes are for the default heap. The files of one merge count as one.

| Neighbours are merged when | Limit |
| --- | --- |
| 8 or more in one window have like numbers of points | 32 files. 43 MiB, or 2 GiB if series are short |
| Their window has ended, and no one file has over 7/8 of the points | The same |
| Their window has ended, and most points are in long series with the quick coding, even in one file | From 455 KiB to 43 MiB |
| 8 or more like files span windows | 3.6 MiB |
| Their series are short, no file has over 2/3 of the points, and no more would fit | 2 GiB |

Series are *short* if they average under 64 points and 4 KiB a file. Keys and headers are then much of a file, and
merging shrinks it. The inputs' indexes must be under 14 MiB together, which is about 110M series;
of the files of one earlier merge, only the largest index counts.
