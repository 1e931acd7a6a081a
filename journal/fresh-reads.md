# What the day's reads cost

Latest values over several files, and grouping, have since been [rebuilt](wide-scans.md).

## The problem

At the full shape, Tidewire's reads took 3.1 cores on the storage nodes' scan threads and 0.7 on their loops (2b7183d9). The aim was one core in all. **It is missed:** on a slice, scans now take half to 0.6 of what they did.

## The roofline

By arithmetic, two minutes into the day. A region has about 80 substation devices and 170 meters, and nearly all that is read is still in buffers.

| Class | Reads/s | Scans/s | Regions/s | Series/s | Points/s |
| --- | --: | --: | --: | --: | --: |
| A site or a device | 210 | 210 | 210 | 9,000 | 1M |
| A zone | 14 | 700 | 900 | 28,000 | 4M |
| The fleet | 0.7 | 100 | 8,000 | 830,000 | 7M |

A buffer holds rows in order of arrival, so a point is one or two cache lines from main memory: about 10 ns if misses overlap. A series needs four more, and a scan three wake-ups of about 50 µs.
That makes 0.12, 0.04 and 0.15 cores. The profile had 0.7 cores in points, 1.2 in series and regions, and 1.3 in scans, with the loops' share. Another 0.2 loaded inboxes, which the writer would otherwise do.

## The changes

| Commit | Change | What it cost before, in millicores at the full shape |
| --- | --- | --: |
| 873dc5b2 | Sixteen series are walked side by side, so 64 misses overlap in place of four | 450 |
| | An instant selector's walk ends at the last point before its first step. A cached panel that lacks two steps had read five minutes | Part of the same |
| | The streams' records are read once, in order. Remote write has ten streams a key, and their lists were followed twice | 170 |
| | A key is spelled out only when it is asked for | 70 |
| | Decimals of mixed scales, as remote write gives, go straight to doubles. Loops replace streams in what runs once a region | 150 |
| f24e7643 | An open file remembers the table's number for each of its keys, so it is matched up with a buffer by number | 40, and 200 on twelve nodes |
| 212d59ea | Postings know whether a hash stands for one value. If so, a single matcher's keys are not read | 120 |

The changes within 873dc5b2 were not timed apart. A throwaway loop ran queries over 3,000 regions of 250 keys, and over 100 of 8,400 keys that also have a file. The builds took turns on cores of their own.
These are nanoseconds for each series, as the best pass of each of two runs:

| | A sum, small regions | A sum, large ones | By zone, large ones | The least of 20 points by zone, large ones |
| --- | --- | --- | --- | --- |
| Before | 730; 678 | 833; 886 | 806; 793 | 1,817; 2,008 |
| 873dc5b2 | 334; 327 | 553; 740 | 576; 616 | 1,565; 1,651 |
| 4769d466 | 322; 233 | 220; 218 | 471; 440 | 1,555; 1,427 |

## On slices of the day

Millicores of the scan threads, in one run each. The write path changed between the builds too.

| | Before | 873dc5b2 | 4769d466 | The same with `--result-cache 0` |
| --- | --: | --: | --: | --: |
| 0.14, on six cores of its own, seconds 112 to 142 | 393 | 262 | 194 | |
| 0.02, side by side on busy cores, seconds 400 to 490 | 81 | | 49 | 67 |

So the result cache pays once panels have some minutes behind them, though it takes about a tenth of the scans' time. The 0.02 slices ran a draft of 4769d466.

On a slice of 0.08 and four cores, once each, with no wrong answer and no failover:

- **The incident** (63db38ba, 60 topics): from 45 s after the first read, writes had a p99 of 19 ms and no read failed. Reads took 0.12 cores of 12 storage nodes, which would be 1.5 for 150, and 0.09 of the gateway.
  The log's share and the compilers' were not told apart.
- **`--storm 100`** (4769d466): writes had medians of 46 to 58 ms and a p99 of 344 ms at worst. A site's rule took 559 ms at most, and none was refused. 69% of the panels were, and all was normal 5 s later.

With five files a region, `tools/bench/read-cost LAUNCHER 12 5` gave 3.4 to 3.6 CPU-ms for a device, 13 to 14 for a zone and 2.4 to 2.8 for a site, on six cores at 4769d466.

## What is left

- The profile is flat. A node runs a scan's own code seven times a second, so that code is neither in the processor's cache nor optimized for minutes.
- Where five minutes span several files, as on the national day, a latest value lists the chunks of every file, though the buffer mostly has the answer. Skipping a file needs to know that it has no other series.
- Grouping spells out each key to find one label. A column of value numbers for each label would spare that, at 4 bytes a key.
- Only columns in the buffer would bring a point under a cache line.

## Wrong guesses

- That a read of the fleet has no matcher on labels. The benchmark's have one, as real ones have a job or a database, and every key was read to test it.
- That overlapping the misses would bring a point near 10 ns. With all cores busy, touching its two lines still took about 35.
