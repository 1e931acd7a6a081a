# What flushes cost with 12,000 regions

## The problem

At the full shape each of 150 storage nodes flushes a region every few seconds, with about 100,000 points in 2,500 series.
On separate machines that took 13 ms on the flush thread and 7 ms on I/O threads, 1.2 cores at 60 flushes a second, and the
compiler's time on top. Half of the flush thread was the S3 SDK, 39% encoding and 9% the disk cache.

Those runs were too short for the janitor, which waits five minutes. So the rig below runs faster than life: 4 storage nodes,
320 regions, 800,000 series, 800,000 points/s, MinIO, five moves a second, `--flush-age 45s` and `--deletion-delay 15s`. That is
330 flushes of 138,000 points a minute, and one move for each. There, **deletions and listings were 40 to 50% of all store calls.**

## What was changed

CPU-seconds a minute in all four nodes, over minutes 2 to 7. The three ran side by side, once, on a busy machine.

| | Flush threads | I/O and timer threads | Compilers | Puts | Lists | Deletions |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 2.47 | 5.05 | 7.5 | 686 | 745 | 360 |
| [Without `S3Client`](s3-client.md#without-s3client) (`79e70c0`) | 1.93 | 2.39 | 5.9 | 685 | 750 | 349 |
| And with fewer calls (`624f5e45`) | 1.99 | 1.78 | 6.3 | 672 | 306 | 75 |

An earlier pair of runs gave 2.52, 5.63 and 7.1 for the first row, and 1.94, 2.55 and 6.1 for the second. All 333.7M points of the last run were read back.

- **Deletions fall due in rounds,** five to a delay and at least one a minute. A round is one request for its manifests and then one
  for its files. The price is that an object stays up to a minute longer.
- **A move is not followed by a sweep.** That cost two listings, though an old leader that lives deletes its own leftovers. A failover
  still is. What a move does leave waits for the node's round, every 30 minutes. The planted `sweep-ignores-epoch` now fails 4 of 700 seeds, down from 7.
- **A merge fetches a small file with its index** (`4aad381`). After a move no input is cached, and 128 files took 256 requests; now 128.

## What lost

The rivals were patches of a few lines, and were not committed.

**Flushing before a move.** The target asked the old leader to flush, and began 150 ms later. Each minute, over minutes 2 to 5, side by side:

| | Replayed | Flushes | Points merged | Loop | Log nodes | Flush, I/O and merge threads | Storage nodes in all |
| --- | --: | --: | --: | --: | --: | --: | --: |
| **Replay** | 124 MB | 338 | 0.9M | 7.4 s | 19.0 s | 4.5 s | 18.4 s |
| Flush first | 1.7 MB | 659 | 52M | 7.5 s | 18.8 s | 8.3 s | 25.0 s |

We expected 400 kB of replay to matter. It is about 1 ms in the profile, and saving it showed nowhere, while the halved files brought compaction forward.

**Cheaper coding of short series.** A fresh JVM flushed 192 buffers of that shape to memory. Nanoseconds a point over the second 96, in three runs:

| | ns | Bytes a point |
| --- | --- | --: |
| **As it is** | 30.5, 35.2, 35.2 | 0.700 |
| No fitted forms under 128 points | 33.1, 30.5, 31.0 | 0.734 |
| No line fit where it provably cannot win | 32.3, 36.1, 38.2 | 0.700 |

Neither stands out from the noise. The first 96 took 120 to 160 ns a point in the whole process, so compiling the flush costs a JVM about a second, once.

**No manifest for each flush, or one object for many flushes.** Neither was built. A small put now takes under 2 ms, so at 15 flushes a second
the manifests are 0.03 core, and the files' own requests as much again. But a manifest's key is what shows [a log that is behind the store](log-behind-the-store.md)
and what a restore starts from. A shared object could be deleted or purged only when the last of its regions agreed, wherever they had moved.

## Larger flushes

With `--flush-age 180s` and as many moves, files had 567,000 points, and the flush threads took 23 ns a point and not 41 (minutes 4 to 7, one run each).
So a flush is about 3.4 ms and 18 ns a point. Replay grew from 135 to 468 MB a minute, the loops from 7.4 to 7.9 s and the log nodes from 16.0 to 17.7 s,
while the flush and I/O threads saved 1.2 s and the compilers 2 s: about even. The defaults stay: at the full shape, 1 GiB a topic
outlasts the flush age of 30 minutes, and that makes under 8 flushes a second.

## Compaction is the larger part

No short run shows it, since a region merges first at its eighth file. The planner, run on sizes alone for ten days of 417 points/s in one region:

| A flush every | Merges in the first hour | Merges a day | Rewrites of a point: quick | Thrifty | Dense |
| --- | --: | --: | --: | --: | --: |
| 240 s | 1 | 46 | 1.64 | 0.80 | 1.00 |
| 800 s | 0 | 14 | 0.81 | 0.89 | 1.00 |
| 1,575 s | 0 | 7 | 0.73 | 0.87 | 0.81 |

In memory, a first merge took 35 to 42 ns a point, a second in the quick coding 13 to 18, and a dense one 41 to 49. That adds up to about 90 ns, or 0.45 core
at 5M points/s, against 0.14 for 15 flushes a second by the figures above. Both are arithmetic, not runs at that size. Half of it is the dense coding at the
end of a day, which [saves up to four fifths](dense-coding.md) on real data. Copying full chunks undecoded could save most of the second merge, and was not built.

## The calls in a bill

The [sizing page](bytes-between-zones.md#its-cloud-bill) counts three billed calls for each flush. The first table's last run made 672 puts and 306 listings for 330 flushes.

Its two flushes a second are arithmetic. 800,000 samples a second take about 24 bytes each in a buffer, so 19 MB/s. A node flushes its largest buffer when its 80 hold 384 MiB,
and that one is about twice the mean, so 10 MB. The log's budget would ask for fewer: at 15 bytes a sample, two topics of 1 GiB fill in 180 s, which is 1.3 flushes a second for 240 regions.
