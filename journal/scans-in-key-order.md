# Scans in the order of keys, and files' ends decoded once

## The problem

The national day's rules and boards of the fleet read 38M series a second. After [the lists had been made to fit](lists-that-fit.md), long scans still took 0.9 cores on each of twelve nodes, or about 280 ns a series.
The aim was 120 ns, with what moves and flushes cost. **It is missed.** On one thread a series went from 303 to 211 ns. On real processes it went from 365 to 315, before the last change.

A slice of 0.03 of the day showed the same profile as the separate machines. It had two storage nodes and 29 regions, each with a national region's share of the cache, 7 MB. A region flushed every 72 s and moved every 96.

| Read | Share of the series | Millicores | Of those |
| --- | --: | --: | --- |
| Latest values | 78% | 150 | 35 in buffers, 25 finding series' places, 30 listing files, 20 files' last values, 20 grouping |
| Rules over a minute | 11% | 140 | 55 decoding the newest file's chunks, 28 in buffers, 14 finding windows |
| Graphs' last steps | 11% | 110 | 28 decoding, and some regions' whole hours [after their moves](results-that-outlive-a-move.md#which-panels-an-heir-gets) |

By arithmetic, moves cause three quarters of the listing: a flush brings one file, and a move four or five.

## Two designs

| | Verdict |
| --- | --- |
| [Recent columns](buffer-in-columns.md#two-designs-both-built), carried through flushes | Not built again. By this machine's unit costs they would take about 110 ns, against 170 for the best scan that keeps nothing. They need 8 MB a region, a proof that they are never stale, and would leave sites' reads without files' lists |
| **Less work in each scan, and caches only of what follows from one file** | Chosen. No write can make those stale |

So the aim needs state that follows the writes. We know no way to reach it without.

## The changes

- **A series' place is its key's rank** among the selected keys of all sources. That replaced a hash table and an array over the whole table, which one repeated key had made for every region.
- **A tail is sorted by stream in two passes,** and its values are decoded 128 rows at a time.
- **A file's keys are matched to the table a block at a time.** Each of ten metrics had decoded the same blocks for its own tenth of the keys.
- **The last 90 s of a file are kept decoded,** at 12 bytes a point. Series with over 48 points there, or with times finer than a microsecond, are decoded as before.
- **A file's list is in the table's order,** and so is that decoded end. A scan then reads both from front to back.
- **An outline has each series' number in the file,** at two bytes. A site's read finds its few series by it, where it had fallen back on the ordinary scan.
- **Lists and ends go once no wide reader has used them for 20 s,** and at once when their region leaves.
- **A short series skips the search for windows in blocks.**

## Measured

`tools/bench/region-cost` ran with four national regions and a storage node's JVM options, beside 7cf5fdc7 on a machine with a load of 70 to 200. Each cell has old and new from one run, and all gave the same digest of answers.
Two builds that did the same work differed by up to 9%. A profiler, which ran in both builds for the first three rows, adds up to 15%.

| ns for a series of the fleet | Latest values | Ranges | All | A site's read, µs |
| --- | --- | --- | --- | --- |
| Ranks, sorted tails, and chunks decoded in the file's order | 174; 158 | 766; 730 | 309; 288 | 742; 736 |
| Decoded ends in place of that last one, keys by blocks, and short windows | 187; 142 | 775; 575 | 321; 240 | 694; **861** |
| The table's order, and files' numbers in outlines | 181; 149 | 792; 497 | 320; 228 | 721; 659 |
| From 44fe831c to f54ed7e2: lists go with their region, and no branch by a value's tag | 136; 127 | 525; 499 | 224; 211 | 470; 460 |

The parts of one row were not timed apart, but for the ends. With none, and a cache of 3.2 MB a region, ranges took 623 and all series 254. Without a profiler 7cf5fdc7 took 303, twice. The last row also has [reads from the page cache](reads-from-the-page-cache.md) on both sides.

| Other shapes: 7cf5fdc7; f54ed7e2 | Latest values | Ranges | All | A site's read, µs |
| --- | --- | --- | --- | --- |
| Twelve nodes | 232; 239 | 942; 890 | 388; 382 | 338; 352 |
| 150 nodes | 280; 283 | 976; 817 | 425; 394 | 149; 161 |

**Tidewire's shapes gain nothing that is beyond the noise,** and a site's read there may be 4 to 9% dearer, for one more pass over the buffer's keys.

On the slice, long scans took 420 millicores before and 362 with 44fe831c. That is one profile of each from the day's fifth minute, taken 50 minutes apart. They include busy sites' reads, and 10 for loading rows.
Few ends were kept there, and we took the lists of regions that had left for the cause. f54ed7e2 frees those, but **no slice has been profiled with it.** Site reads that fell back went from 26% of all region reads to 14%.

## The cache is the limit

A national region would like 2.3 MB of lists, 3 of ends, 1 of outlines, and pages. It has 7. With 3.2, as in a cache of 256 MiB, 7cf5fdc7 took 310 ns:

| Ends are made | With 3.2 MB | With 7 MB, profiled |
| --- | --: | --: |
| Always, at 16 bytes a point, with four bytes a series in outlines | **626** | 226 |
| While all but pages take under three quarters of the cache | Not run | 301 |
| At 12 and two bytes, while lists and ends take under three quarters | **415** | 243 |
| **The same sizes, while all but pages take under 13 sixteenths** | 277 | 229 |

Ends that push out lists cost far more than they save. But dead lists leave only when pages are short of room, so a limit that leaves pages enough never lets an end in.

## What is left

The profile is flat. A latest value passes through about ten loops of 3 to 13 ns each. A range spends 80 ns on sorting and decoding its tail and 100 on gathering its points, each time that it is read, though only one point in sixteen is new.
Listing files after moves and flushes takes about 20 ns of the mean. A scan still allocates 69 bytes a series, against 95, and reuses no array from one region to the next.

## Wrong guesses

- That a file's chunks were slow for being read in no order. In the file's order they cost as much: the time goes on the bits of their headers.
- That fewer and simpler loops would halve a latest value. The first rewrite gained a tenth.
- That a decoded end depends on the file alone. Once lists were in the table's order it did not, and `RecentReadsTest` at once got wrong answers after a table had started again. An end now names its table.

## Checks

`RecentReadsTest` now runs half of its seeds on a scale of seconds, so that readers outrun what an end has kept. It has cases for an end's release, for a file with over 65,536 keys, and for keys with one hash in one table.
`FleetReadsTest` asks the simulator each query with and without wide scans. An independent test found that making ends charged a rule too much memory (1632bb4e).
