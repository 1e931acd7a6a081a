# Measuring the full shape on one machine

[The old tables](benchmarks-at-24-regions.md) had 24 regions on three nodes, so they could not show cost that follows
regions and nodes. `tools/bench/full-shape` runs all 169 processes on one machine, where two commits can alternate.
These are the runs of 1b6ffa8 ("now") against cef97f5 (0.3.0), in M points per CPU-second. [Later ones](flat-ticks.md#at-the-full-shape) were longer.

| Traffic | | While writing | With the flush | p99 wait, ms | Move pause p99, ms |
| --- | --- | --- | --- | --- | --- |
| Line protocol by site, 5M/s | Now | **0.47, 0.50, 0.47** | 0.31, 0.31, 0.29 | 53, 52, 54 | 21, 22, 21 |
| | 0.3.0 | 0.28, 0.31, 0.30 | 0.22, 0.23, 0.22 | 70, 59, 61 | 17, 14, 14 |
| Shuffled and gzipped, 2.3M/s | Now | **0.32, 0.34, 0.28** | 0.20, 0.20, 0.17 | 59, 56, 73 | 23, 24, 24 |
| | 0.3.0 | 0.18, 0.21, 0.20 | 0.14, 0.15, 0.14 | 351, 73, 86 | 19, 11, 14 |
| Remote write sharded by series, 3M/s | Now | **0.24, 0.26, 0.25** | 0.17, 0.18, 0.18 | 145, 129, 120 | 29, 29, 27 |
| | 0.3.0 (kept up with 2.6 to 2.95M/s) | 0.15, 0.16, 0.17 | 0.12, 0.14, 0.14 | 2,773, 1,211, 1,032 | 93, 30, 278 |

No write was refused and no query failed. Samples of 13M to 44M points read back right after each traffic.

These are the costs of a cluster's first minutes, while 169 JVMs still compile. Each traffic was measured for 18 s, after
20 s of warm-up (40 s for the first). All regions were then flushed, and the measured time was charged its share.
Nothing ran long enough to compact.

## Targets

Ratios are of medians.

| Target | Measured | |
| --- | --- | --- |
| 3 times 0.3.0: by site, shuffled, remote write | 1.6, 1.6 and 1.5 while writing; 1.4, 1.4 and 1.3 with the flush | Missed |
| A p99 wait of 50 ms | 53, 59 and 129 ms | Missed |
| Remote write at 5M/s with no refusal | None at 3M/s | Not run |
| A move pause p99 of 50 ms | 21 to 29 ms; under line protocol, 0.3.0 had 11 to 19 | Met |
| One balancer's move for each five asked for | 17 to 58 for 382 to 582, but once 122 for 382; 0.3.0 made 456 to 967 | Met in 8 of 9 |
| 12,000 regions keep half of the 24-region figure | 0.21 to 0.38, on a busy machine | Missed |
| Twice QuestDB without sync, grouped | 2.9 | Met |
| The same with one field a line | 1.2 | Missed |
| Remote write at 5 times VictoriaMetrics | No run on a quiet machine | Not shown |

Two things got worse. Peak resident memory, summed over all processes, rose from 44 to 46 GiB to 51 or 52. The flush of all
regions after the site traffic took 337 to 395 CPU-seconds, against 302 to 333.

## Where the time goes

Cores while writing, in the median run:

| | Gateways | Log | Storage |
| --- | --- | --- | --- |
| By site, 0.3.0 and 1b6ffa8 | 1.52, 1.15 | 2.67, 1.46 | 12.29, 7.77 |
| Shuffled | 1.03, 0.90 | 3.04, 1.38 | 7.41, 4.72 |
| Remote write | 4.32, 2.67 | 4.17, 2.40 | 9.33, 6.62 |

An earlier comparison, at c41fac7, gave 0.39, 0.38 and 0.38M points per CPU-second by site (0.3.0: 0.25, 0.31, 0.31), and
0.20, 0.23 and 0.22M for remote write (0.15, 0.16, 0.16). By site, the storage nodes' loops had 3.2 of their 10.2 cores, and their
compilers at least 2.8. Threads that end between two samples are not counted, and the JVM ends idle compiler threads.

So runs this short measure warming up as much as the write path. They were cut to four minutes so that six would fit in
half an hour. Longer ones were not made, and may give other ratios.

## Two costs, not one

A flush of 30M series after a minute holds a few points of each, so charging it whole would overstate it, and leaving it
out would hide it. The script prints the figure with and without it, and spreads it over the warm-up's points too.

## The small cluster

The baseline, e15cfd5, did 2.5, 3.8 and 3.8M on grouped lines, with p99 waits of 123, 56 and 55 ms. It ran alone and newly
started, between the rounds in which 03a82cf did 4.8, 5.7 and 5.8M as its fourth traffic, so the comparison favours the newer one.

In those rounds VictoriaMetrics failed to run, and the lane with 12,000 regions had printed nothing when its 215 s
ran out. Both were run again at 1b6ffa8, one store at a time, on six cores of a machine with a load of 16 to 80:

| M points per CPU-second | 24 regions | 12,000 regions | VictoriaMetrics 1.79.5 |
| --- | --- | --- | --- |
| Grouped | 4.9, 5.2 | 1.03, 1.07 | 0.22, 0.21 |
| Shuffled gzip | 1.7, 1.7 | 0.42, 0.48 | 0.20, 0.20 |
| Remote write | 0.60, 0.33 | 0.13, 0.12 | 0.069, 0.058 |

With 12,000 regions, each 12 s of writing was followed by 8 to 13 s of flushing, all of it charged. VictoriaMetrics did far
less than it has on a quiet machine, so we draw no ratio from its column.

Remote write at 24 regions looked slower than the 1.1M once measured for 0.3.0, so the two builds then alternated on six cores,
with 20 s of warm-up and 15 s measured. 0.3.0 did 0.34, 0.42 and 0.54M, and 43049664 did 0.28, 0.54 and 0.66M. The machine's load fell from 130 to 25
meanwhile, which favours the later run of each pair. So they show neither a gain nor a loss.
