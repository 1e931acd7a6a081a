# Patches in place of Rice codes, and steps in blocks

## The problem

After [the first tuning](long-scans.md), the fleet's year took 0.74 to 0.83 of VictoriaMetrics' time, and the aim is half. The peer spends 20 ns a point on five
of six cores. Long scans get three, so they may spend 6 ns, and spent 10. Rice codes were 38% of that: each waits for the length of the one before, and a kettle
makes two escapes that no branch predictor foresees.

## Options

| Coding | Cycles a value, estimated | Outcome |
| --- | --: | --- |
| Rice, in a better loop | 8, from 13 | Two such loops had gained nothing before |
| Rice, with the unary parts apart from the low bits | 5 | The same size, but a new format too. Not built |
| **A fixed width, with the outliers' high bits as patches** | 2 | Chosen |

Only settled files have patches. They exist only from format level 4, so nothing new has to ask for the level, and flushes cost what they did.

## Each change to the work

Nanoseconds of CPU a point on one thread, for 60 meters' year in memory. The builds of a group took turns in one JVM, and each figure is the median of 40 passes on a busy machine.
Two copies of one build differ by up to 3%, and once by 6%. Every build gave the same results to the last bit. The last three queries are not in the benchmark.

| Change | Reading alone | Daily means | Daily `increase` | Hourly means | Hourly maxima | Hourly `rate` | Hourly values |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before | 5.8 | 7.3 | 6.0 | 9.5 | 13.5 | 12.2 | 6.7 |
| Patches, and four values from each load (c5cb83b1) | 3.3 | 4.8 | 4.0 | 7.2 | 10.9 | 10.7 | 6.6 |
| Windows are found 64 at a time, and extremes without a branch (c06fddb4) | 3.1 | 4.7 | 4.2 | 6.0 | 6.9 | 10.8 | 4.7 |
| *The same, in a second group* | 3.5 | 5.3 | 5.0 | 7.1 | 7.8 | 12.6 | 5.2 |
| A chunk's times are not checked for order again, and a patch is one read (b6a60c08) | 3.3 | 5.2 | 4.6 | 6.7 | 7.6 | 12.2 | 5.1 |
| One cursor serves a file's series (b6a60c08), and equal windows are extrapolated once (3fcb216d) | 3.1 | 4.9 | 4.2 | 6.7 | 7.3 | 9.8 | 4.8 |

These gained nothing beyond the noise, and were not kept: a cheaper compensation once a sum exceeds its next value, adding to a window's ends in nanoseconds,
a loop that the compiler does not unroll for short windows, unpacking with `Long.expand`, and a vectorized check of order.

Summing the decimals as integers would be quicker still. But it rounds otherwise than a sum of doubles, so an answer's last bit would depend on how its points are stored.

## What patches cost

They are chosen if they take up to an eighth more bits than Rice codes. On the meters they take the same: 8.54 bits a point with times and keys, against 8.53.
These are three of the [public sets](dense-coding.md#real-data-was-the-larger-gap), which nothing was tuned to, before 1b8a6bb3:

| Bits a value; ns to read; to write | Thrifty | With patches |
| --- | --- | --- |
| NAB | 10.48; 6.5; 41 | 10.68; 5.8; 54 |
| Appliances | 14.27; 15.8; 165 | 14.48; 16.4; 161 |
| SKAB | 10.02; 5.3; 28 | 9.94; 5.3; 32 |

**So they gain little or nothing there.** Those sets' awkward floats need the dense coding, which stays wherever it saves a quarter. The gain is for short decimals with spikes, and for counters.

A twelfth of the meters' scan was still the dense decoder. We blamed small meters, and raised the share from a fifth to a quarter, which changed nothing. A count then showed that no chunk saved that much:
one chunk in sixteen is coded both ways as a probe, and kept the shorter whatever it saved (1b8a6bb3).

## The disk's threads

At 3.06G points, a fifth of the CPU went on calls to the disk's threads, mostly on waking them. A scan guessed from three misses in a row that it was sequential, and then read 128 KiB at a time.
But the directories tell which pages it will read, as they already did for cold files. A settled file that is wholly in the range is now read in runs of up to 448 KiB of just those pages, with one copy less (4910bde4).

| Median ms of five, one run each | The fleet, daily | Its kWh | Hourly | A zone |
| --- | --: | --: | --: | --: |
| Before | 1,041 | 955 | 1,412 | 123 |
| After | 898 | 798 | 1,181 | 111 |

The price is up to 320 KiB more for each open file, which is counted. A scan that has been short of memory goes back to the small runs.

## Cold months

A busy region's month was fetched a MiB at a time. Ranges of up to 4 MiB take as many of the 64 places as their MiBs did, so no more bytes are in flight (75ec8166).

With `REGIONS=1`, 2,000 meters, 13 months and a flush a day, the fleet's cold year took 101 GETs and 104 MB in each of three runs, and 0.6.0's took 724 and 238 MB.
**That is a seventh, and the aim is a tenth.** Even those days are small enough for 0.6.0 to merge about four into a file. Where it merged none, it took 1,093 GETs a region.
What is left is about two GETs a file, with a month in about three. The larger ranges were not counted alone on equal terms: before them it took 128 GETs, with a quarter of the bytes cached.

## The runs at 1b8a6bb3

[Another page](figures-of-0.8.0.md#years-of-history) has the figures at 3.06G points. As shares of the peer's time, in three runs:

| A year of | Share | Half? |
| --- | --- | --- |
| The fleet by zone, daily | 0.44, 0.46, 0.40 | Yes |
| The fleet's kWh, daily | 0.40, 0.50, 0.39 | Yes |
| The fleet, hourly | 0.52, 0.60, 0.46 | In one run |
| A zone, daily | 0.62, 0.66, 0.50 | No |

That is with three threads against six, and about 0.3 of the peer's CPU. In a quieter hour the peer took 1,784 ms for the first row and Skerry 898, so the margin is thin.
One run with `--query-parallelism 6` took 1,293 ms for the same CPU. The peer was not run beside it, and we did not find whether the host was to blame.
The compensated sum is now the largest part, at a fifth.

On 1,000 meters, in median milliseconds. During the first run, Skerry and the peer took about three times as long as in the others.

| | Now | 0.6.0 | VictoriaMetrics |
| --- | --- | --- | --- |
| The fleet by zone, daily | 331, 82, 101 | 244, 196, 186 | 578, 162, 152 |
| A zone | 48, 18, 24 | 37, 38, 34 | 71, 24, 21 |
| A site, hourly | 40, 16, 21 | 50, 45, 45 | 66, 21, 21 |
| The fleet, hourly, again | 24, 10, 11 | 271, 279, 255 | 12, 4, 6 |
| After a correction | 31, 13, 16 | 267, 298, 259 | 240, 188, 192 |

Tidewire's day at a 25th of its size, on four cores, gave 0.198, 0.185 and 0.190M points per CPU-second, and 0.191, 0.191 and 0.179 with `--result-cache 0`.
The first run refused at least one read as overload, outside its measured time. Those runs last 75 s, so nothing settles in them. Loading the 3.06G points took the storage node 543 s of CPU, against 455 before patches. That is one run each, hours apart, with other changes between.
