# What a quarter of the day costs on three storage nodes

## Where the time goes

The aim was 1.3 times 0.9.0's points per CPU-second on [twelve nodes](where-the-time-goes.md#the-closing-runs-of-090). A quarter of that day ran on seven cores of a machine that other work kept full, with the twelve's load on each storage node:

```sh
UP_OPTIONS="--storage 3 --log 3 --gateways 1 --regions 240 --write-buffer 1GiB --topic-budget 1GiB --cache 1GiB --coalesce 15ms" \
  tools/bench/day bin/skerry 0.25 --warmup 70s --duration 40s --seed 1
```

This is one run with the profiler on, before any change. It took 2.7 cores, and no answer was wrong. The limit is a quarter of [the whole day's](where-the-time-goes.md#the-limit). A slice has as many log nodes as the whole, so their share is too large.

| Thousandths of a core | Took | The limit | Its largest parts |
| --- | --: | --: | --- |
| Gateway: remote write | 315 | 95 | Snappy 85, finding and hashing labels 71, searches 80, rows and runs 65 |
| Lines | 130 | 30 | Parsing 63, inflating 34, searches 18 |
| The rest of HTTP | 245 | 70 | The kernel: sending 60, receiving 33, sleeping 47 |
| Its loop and witness | 180 | 5 | Ticks 56, receipts and pages 48 |
| Its reads | 95 | 10 | Compressing answers 21 |
| Storage: loops | 375 | 10 | Taking frames apart 97, committing 90, replays 23 |
| Loading rows | 155 | 20 | 59 of them after moves |
| Scans | 295 | 25 | Ranges 75, latest values 45, ordinary scans 45, lists and indexes that a move or flush makes again 35 |
| Flushes, tables, uploads and probes | 105 | 20 | Flushes 57 |
| Collectors and compilers | 115 | | |
| The log | 560 | 45 | |

| Mean; p99 in ms | Half had finished | 90% | The last |
| --- | --- | --- | --- |
| A cut's parts, after 6; 16 for the tick | 7; 21 | 8; 35 | 8; 35 |
| A zone's or a device's read | 8; 60 | 8; 60 | 14; 96 |
| A read of the fleet | 113; 451 | 113; 451 | 139; 470 |

Threads ran for 2.7 cores and waited for one for 1.1. No node was last in over 42% of the reads. So the machine computes, and **no method has over 2% of it.** Code that was not yet optimized had 5% of the time.
