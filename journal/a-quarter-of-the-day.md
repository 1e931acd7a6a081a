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

## The changes

**The aim is missed.** By the profile above, these take about 2% off the day. The first was timed by `tools/bench/gateway-cost`, with both builds taking turns in one JVM, once. The others are too small for any run here to show, so their figures are what the profile had in the calls that are gone.

| Change | Gain |
| --- | --- |
| A search picks one of three slots by the top of the hash, and compares only that (9d3597218) | A shuffled sample: parsing 425 to 388 ns, and packing 88 to 78 |
| A parser keeps libdeflate's state (b64df4d37) | 8 to 11 thousandths. A benchmark had shown [3%](cost-of-a-sample.md#a-third-look) of a gzipped point, but a gateway that is compiled from its training reached those two functions by slow calls |
| Only a float that is near a tie goes to the library, and not one that is near a float (85b7deb13) | Up to 4 |
| A buffer notes its table's labels as that grows, and not for each part (881975ea4) | Up to 10, at 10,000 parts a second. The whole day has 95,000 |

## What failed

Builds took turns in one JVM, and gave the same answers. Each is one run, and none was committed. Equal code differed by up to 14% in the reads of `tools/bench/region-cost`.

| Try | Before | After |
| --- | --: | --: |
| Touch the next 128 samples of a body before finding their parts: ns a sample | 368 | 375 |
| Decompress into a buffer that is used again, and copy it once at the end | 368 | 378 |
| Read a row's length with no branch, and a tail's columns in locals: loading a row; replaying it | 143; 95 | 146; 94 |
| A flush first reads all blocks in order: ns a point | 62 | 65 |

We had guessed that the first two would gain, since finding and hashing labels took twice as long in the cluster as in the benchmark.

## A longer run

A sixteenth of the day ran on two storage nodes for 28 minutes, before the changes, with a cache that held all its files. It made 757 flushes and 102 merges, and all of 71,335 answers were right. The profiler was on for 150 s from each of these seconds.

| Thousandths of a core, from second | 300 | 700 | 1,100 | 1,500 |
| --- | --: | --: | --: | --: |
| Storage nodes | 315 | 335 | 336 | 307 |
| Their scans, with the rows that they load | 120 | 140 | 110 | 100 |

So scans do not grow dearer by themselves in the first half hour. In [the run that lost half its speed](after-the-commit.md#75-minutes), the files had outgrown the cache. Merges took 9 thousandths in the last window. The second half of the hour was not run.

## What stands in the way

1.3 times needs 1.5 of the whole day's 6.6 cores. These are the largest parts that a redesign could still reach, as shares of the profile above. None was built.

| Part | Share | What might be had |
| --- | --: | --- |
| What moves make a node do again: replaying, and loading tables, lists and indexes | 7% | About 2%, by arithmetic, if a buffer that is over half full were flushed before its move. That makes a quarter more files |
| Snappy, and finding and hashing labels | 6% | Nothing that [four rounds](cost-of-a-sample.md) found |
| The kernel under HTTP | 6% | Fewer naps, for longer waits |
| Ranges and latest values | 4% | No cache of results: every series changes between two runs of a rule |
| Searches for schemas | 1% | Half, with an array by region for each schema, and only for fleets of few metrics |
| Reading rows' times again for the result cache | 1% | Half, if the leader noted them as it logs |
| Tails, which are two fifths of what a collection copies | 1% | Half, if readers gave them back. A mistake there is a wrong answer |
