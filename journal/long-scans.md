# A year of meters, from the bytes to the answer

The figures and the missed aim are superseded by [patches](patches.md).

## The problem

A year of the fleet took 1.5 to 1.8 times as long as in VictoriaMetrics 1.79.5, and a site's year 2.5 times. That is
`skerry bench history` on 1,000 meters and six cores; the [manual](../docs/benchmarks.md#years-of-history) has the method. The fleet's daily
means cost 19 ns of CPU a point, and the peer's 22. So the work was alike, but Skerry used half of the cores, and for a site only one.

## The roofline

A point is 1.3 bytes, so neither memory nor the page cache is a limit. A core runs at 3.45 GHz, and a Rice code must be read before the next one can be found.

| Stage | Cycles a point, at best | Bound by |
| --- | --: | --- |
| Values | 6 | The chain from one code's length to the next, and 5% of escapes that no branch predictor foresees |
| Times, and seeing that they ascend | 2 | A store and a compare |
| To doubles | 0.5 | Vector division |
| A compensated sum | 3.5 | Seven additions on two ports |
| All | 12, or 3.5 ns | |

## Each change to the work

Nanoseconds a point on one thread: 150 meters' year in twelve files and twelve of corrections, the median of 13 passes. Each row is on top of the last, and is one run
on a core of a busy machine, where runs differ by up to a tenth. Every row gave the same sums to the last bit.

| Change | Reading alone | Daily means | Daily `increase` | Hourly means |
| --- | --: | --: | --: | --: |
| Before | 9.9 | 13.0 | 11.0 | 19.2 |
| The last writes are chosen a range at a time, not by a sort (8729c665) | 7.8 | 11.1 | 10.1 | 17.5 |
| Sums are compensated without a branch (8a148987) | 8.2 | 11.9 | 10.1 | 15.8 |
| Decimals are converted in a loop without branches (8bc2c566, removed) | 7.9 | 11.0 | 9.8 | 14.3 |
| A window's ends are guessed from the last step (1064bcfa) | 7.9 | 10.2 | 9.3 | 13.4 |
| Doubles move by block copies (7d616f95, removed) | 8.5 | 11.0 | 9.4 | 15.2 |
| The divisor is loaded outside its loop | 7.1 | 9.5 | 7.6 | 13.3 |
| Decoding loops call nothing, and sum as they go (47709fe5) | 6.5 | 8.8 | 7.3 | 11.1 |
| PromQL borrows the decoded column (5fa3124d) | 5.2 | 6.6 | 5.3 | 9.1 |

That is within twice the roofline. We twice guessed wrong why the conversion was not vectorized. A test of that loop alone found it:
with `POWERS[scale]` inside, it took 1.17 ns, and with the same number in a local, 0.15.

**The dense coding** reads at 8.4 ns, down from 14.3, and takes 9.75 bits a point here against 10.27. So months use the thrifty coding, which is dense only where that saves a bit.

**Stored summaries were not built.** A chunk of 256 readings spans 2.7 days, so no daily or hourly window holds a whole one. A stored sum would also round differently from the raw points'.

Two other Rice loops, with four codes to a word, and a shortcut for means showed no gain that the machine's noise did not hide. They were not kept.

## Years that do not fit the memory cache

At 3.06G points a field's year is 570 MB, and the fleet's daily means were back at 17 ns a point. A quarter of the profile was calls to the disk's threads, one for each page, and 12% was the collector.
Median milliseconds of five queries, in one run each, on six threads:

| Change | The fleet, daily | Its CPU | Hourly | A zone |
| --- | --: | --: | --: | --: |
| Before | 2,072 | 7,592 | 2,472 | 249 |
| A long series' chunks are not listed before they are read (03749fdb) | 1,714 | 6,746 | 2,290 | 220 |
| Pages are read 128 KiB at a time, past the memory cache (1bdc8c01) | 1,025 | 4,414 | 1,396 | 135 |
| VictoriaMetrics | 1,826 | 9,160 | 1,988 | 179 |

Exports still list their chunks, since their parts of long strings otherwise grew past their bound.

**The aim of half the peer's time is missed.** Skerry takes about half its CPU, and 0.7 to 0.85 of its time. Rice codes are 38% of what is left. The next step would be a packed form with
patches for outliers, which is a new format.

## How many cores

We gave long scans every core (98de92eb), and took that back in the next commit. The fleet's year came about a quarter sooner. But beside two clients that asked for it back to back,
with 500,000 points/s and 50 small reads a second, these were the milliseconds of three alternating runs:

| | Writes, p50 | p99 | Small reads, p50 | p99 |
| --- | --- | --- | --- | --- |
| 0.6.0, three threads | 5.6, 5.3, 5.4 | 14, 22, 14 | 7.3, 6.9, 6.8 | 17, 16, 16 |
| Now, three threads | 6.5, 13.5, 4.7 | 23, 74, 13 | 8.9, 12.0, 6.2 | 19, 30, 18 |
| Now, six threads | 8.4, 7.9, 6.1 | 24, 18, 15 | 11.5, 11.3, 9.8 | 32, 27, 27 |

Six threads made small reads slower than 0.6.0's in every run. Three were worse in two runs and better at the median in the last, as the machine's other load fell, so that comparison needs a quiet machine.

## One region on several threads

A worker with no region left joins one that others are at. It opens its own cursors, and reads only the series whose label keys hash to a *lot* that it was first to come to.

On 1,000 meters a site's daily kWh took 27 ms on one thread and 14 on six, and its hourly sum 42 and 21. Compressing the hourly answer on the gateway is part of what remains.

| Other ways | Why not |
| --- | --- |
| Cut the steps into ranges | A bill is one step over a year, and long windows would be read twice |
| Fixed shares of the keys | A scan proves long only after it has begun, and threads come free at any time |
| Take series by their number | It needs every cursor to have one order, which a buffer does not promise |
| Decode ahead on other threads | A third to a half of the work would stay on one, and the simulator could not run it |

A join inside a region, a matcher on the replica and a streamed read keep one worker, since they need a region's series together. Looking at that found a wrong answer:
a streamed query called regions finished while their aggregates were still on the node. The node is now told that a read is streamed.

## Cold files

0.6.0 fetched a file's index, then its keys, chunks and times, a page at a time until it guessed that the scan was sequential. Now 48 KiB come with the index, which mostly has the keys.
The directories then tell which pages the scan needs, and those are fetched side by side in ranges of up to 1 MiB. So a file takes two rounds, and one of up to 128 KiB takes one request.
The old way remains for a short time of a long series, which only the chunks can place. A scan stops fetching ahead at half of the disk cache.
This was not timed apart from months and volumes, which came with it.

## The runs at 2c7b54c3

A meter sends three fields every 15 minutes. One reading in 500 is lost, one day in 100 comes three days late, and one in 1,000 is corrected up to 28 months later.
Sites are uneven, with 50 meters on average, and a zone is a tenth of the sites. Every value of every timed answer is checked against the generator, to ten digits.
Both stores have their result caches on. A question that is asked *first* has a new matcher that excludes nothing, so no cache knows it.

### Warm

12,500 meters are 3.06G points, and a year of one field is 438M. Each store had six cores of a busy machine, with the client, and they took turns.
Skerry had one storage node with 24 regions. Figures are median milliseconds, as a range over three runs. The first column is from one run.

| A year of | First | With `--query-parallelism 6` | VictoriaMetrics 1.79.5 | Again; the peer | After a correction; the peer |
| --- | --: | --: | --: | --- | --- |
| The fleet by zone, daily | 1,646 | 1,184–1,495 | 2,143–2,303 | 8–11; 58–61 | 19–32; 2,041–2,131 |
| The fleet's kWh, daily | 1,538 | 1,040–1,203 | 2,041–2,183 | 5–8; 52–57 | 11–23; 1,951–2,173 |
| The fleet, hourly | 2,029 | 1,512–1,716 | 2,516–2,677 | 10–13; 5–6 | 15–24; 2,248–2,547 |
| A zone, daily | 190 | 149–176 | 225–240 | 5–8; 8–10 | 7–10; 210–227 |
| A site's kWh, daily | 24 | 21–27 | 22–26 | 5–6; 3 | 5–8; 20–24 |
| A site, hourly | 21 | 23–31 | 35–38 | 8–10; 5–6 | 9–11; 30–32 |
| A meter without its site, hourly | 8 | 8–10 | 8–9 | 7–9; 4–5 | 7–9; 7–8 |

By default long scans get half of the cores, which spares writes and small reads. The last two columns had all six. Lists of labels and series took 3 to 12 ms, and the peer's about 1.
All of Skerry's values were right. This release of the peer often keeps the first of two values for one time, so many of its answers lacked corrections.

### Cold

8,000 meters' 16 months are in 80 regions on one node, behind a store that takes 25 ms a call. Each figure is one run on six cores, which also served the store.
The node has been asked about older days first, so its code is compiled and its [index of series](volumes.md) is cached. Without that, a meter's year took 620 to 700 ms.

| A year of | ms | GETs | MB | 0.6.0: ms | GETs | MB |
| --- | --: | --: | --: | --: | --: | --: |
| A meter, with its site | 108 | 34 | 1.2 | 133 | 16 | 0.3 |
| A meter alone | 100 | 34 | 1.2 | 1,147 | 1,774 | 10 |
| The fleet by zone | 3,613 | 1,985 | 449 | 9,247 | 4,417 | 437 |

These regions' days are so small that 0.6.0 merged them too. With busier regions it kept a file for each day.

## Beside 0.6.0

On 1,000 meters, in one run each, with six threads for this release and three for 0.6.0:

| Median ms | Now | 0.6.0 | VictoriaMetrics |
| --- | --: | --: | --: |
| The fleet, daily; its CPU | 70; 366 | 189; 519 | 131; 703 |
| A zone | 15 | 35 | 22 |
| A site, hourly | 17 | 50 | 26 |
| The fleet again; after a correction | 7; 17 | 185; 201 | 8; 140 |
