# A tick's cost: flat parts against bundles

The lengths of ticks have changed since, and the tail has been timed: see [where a write waits](where-a-write-waits.md).

## Problem

At the full shape, remote write cost nearly four times as much as grouped lines, and the target was three times 0.4.0's points per
CPU-second. Two designs were proposed: *flat parts*, which keep the protocol and make a part cheap, and *bundles*, which log a node's
tick as one record. [Numbers at the gateway](gateway-numbers.md) are the other half of this work.

Steps were measured on a *slice*: 25 storage nodes with the full shape's load each, all 14 log nodes and 3 gateways, on one virtual
machine of 8 cores, in minute 6 of the load. Two such machines differed by up to 2.5 times, and one machine by a fifth from run to
run. Counts of messages and wake-ups are exact; read a difference of under 15% in cores as none. [The manual](../docs/benchmarks.md) has the
figures that count.

## Roofline

A storage loop runs for about a millisecond and then sleeps for thirty, among 170 other processes. So every tick begins cold, and
what it costs is the number of cache lines that it must fetch one after another.

| On those machines | Cost |
| --- | --: |
| A load that waits for the one before, in 512 MB | 190 to 360 ns |
| The same loads when they do not depend on each other | 7 to 18 ns |
| 1,000 independent loads after a sleep of 30 ms | 14 to 28 ns each |
| Arithmetic after that sleep | As when hot |
| A wake-up of 0.4.0's storage loop with next to no rows: its time under grouped lines over its wake-ups | 250 µs, or a thousand such misses |

0.4.0's loop took 1 ms a tick under remote write:

| Share | What |
| --: | --- |
| 23% | The kernel: 3.2 wake-ups, 3 receives and 5.5 sends a tick |
| 18% | Netty's loop, buffers and timers |
| 10% | The message codec |
| 14% | Hashing, looking up and writing 600 rows |
| 11% | Applying rows, with the moves' replays |
| 15% | Parts, and appends for 40 topics |
| 9% | Heartbeats, replies and the review of memory |

A node got 154 parts a tick, not 240, and they cost about 1 µs each, not 5. No frame of the profile was over 8%.

The kernel's part alone is 1.15 cores at 150 nodes and 33 ticks, and with Netty's it is 2.0. Decompressing and parsing 3M samples takes
1.2 more, and three synced copies about 1. That is 4.2 cores, which is the whole of the target, before a row is numbered, stored, flushed or
compiled for. **So three times lies beyond any design that keeps the leader on the path, a JVM for each node and a p99 of 70 ms.**

## Flat parts, step by step

Cores of the slice's 25 storage loops, for remote write at 0.5M samples/s. Six times that is the full shape.

| Change | Commit | By itself |
| --- | --- | --- |
| One *batch* for each log node, with nothing kept for each topic | 490de5f | 0.837 to 0.750 on one machine. Sealing and queueing appends fell from 6.8% of the loop to 1.9, and 15% fewer bytes go to the log |
| *Waves*: a gateway packs all frames, then sends them back to back at an agreed moment | 60999f5 | Two machines, on and off in turn: wake-ups 1,764 to 1,503 and 1,914 to 1,557; loops 0.269 to 0.221 and 0.716 to 0.607. The median wait rose 3 ms on one and fell 1 on the other |
| Warming in steps, one pointer for all parts at a time | 0666aee | Warming fell from 6.7% to 4.5% of the loop |
| Longer ticks where they reach many regions | c59880a, a663c53 | From 30 to 48 ms: wake-ups 2,326 to 1,435 and syncs 1,160 to 641 a second. Loops 0.76 to 0.59, on different machines. The median wait rose from 38 to 52 ms |
| Timers that run early when the loop is awake anyway | 3c586e8 | Not measured apart. It removes up to 7.5 wake-ups a second from each node |
| A calm node reviews its memory every 0.8 s. 0.4.0 did so ten times a second once buffers were a quarter full | e488c0e | A review takes 290 µs. Not measured apart |
| Generated code in place of reflection in the codec | 5dcb0d1 | No gain that a profile could show: decoding was 4.4 to 4.8% of the loop before, and 4.2% after |
| One Raft entry for each topic and tick, released once every node has come | 640a8ad | Not measured apart |

The tick stayed at 30 ms for lines and became 40 for remote write, not 48, to keep the p99 near its target. `--coalesce 12ms` gives 48.

**A batch knows no recovery.** Resends, redirects, gaps and refusals were already handled for each topic, and tested. So a batch serves only while
all goes well, and at any trouble *spills* into those queues. That let the log drop its old receipts, and it is also how a new storage node talks to an old
log node. The alternative was one queue for each region with cumulative answers. It is tidier, but would have needed the old path anyway, for the upgrade.
The price is that a spill resends, which [fed itself](faults-at-full-size.md) on a starved log leader until its patience went from 0.2 s to 1 s.

## Bundles

Commit 3bb7872, removed by 501c1a8. A batch is one record under one epoch, the log neither judges nor indexes its parts, and a gateway gets one
receipt for each frame. Nothing can be flushed, moved or replayed, so it is an upper bound. Both designs ran without moves or flushes, so that each node's regions
lay on one or two log leaders, as bundles need. Each ran once on each of three machines, in a different order, for 50 s after 170.

| Cores | Flat parts | Bundles |
| --- | --- | --- |
| Log | 0.89, 1.23, 1.40 | 0.91, 0.97, 1.12 |
| Storage loops | 0.34, 0.46, 0.47 | 0.42, 0.47, 0.50 |
| All | 2.02, 2.71, 2.94 | 2.25, 2.45, 2.71 |

Bundles saved at most a fifth of the log and a tenth of the whole, and an index for replay would take most of that back. What counts is their
premise. With four moves a second to random nodes and leaders on all 14 log nodes, the same machines took 3.3, 3.5 and 3.9 cores: storage nodes sent four times the
messages. We expected a cluster to get that gain from placement alone, by leaving a move's target to the controller, which prefers nodes that have the region's topic.
It did not show: at two moves a second, three alternating runs did 0.217, 0.249 and 0.253M points per CPU-second with random targets, and 0.250, 0.227 and 0.275M with chosen ones.
Changing a region's topic as it moves would give it under any moves. That hands authority between two Raft groups, and touches manifests' keys, the
rollback guard and restores, for about half a core in ten.

## A flood of a few nodes

On one gateway and three nodes, 32 senders that wait for their answers got 3.7M samples/s with most cores idle: each waited two ticks. A tick of over
12,000 rows now halves the period, at most twice (7a1e1cc). Flat out on 8 cores, one run each, 0.4.0 and then this:

| | M points/s | M points per CPU-second | p50, ms |
| --- | --- | --- | --- |
| Remote write, 24 regions | 1.46, 1.96 | 0.43, 0.48 | 36, 25 |
| Grouped lines, 24 regions | 12.6, 16.5 | 3.9, 3.6 | 24, 17 |
| Remote write, 12,000 regions | 0.96, 0.81 | 0.13, 0.11 | 63, 71 |
| Grouped lines, 12,000 regions | 7.0, 5.8 | 1.23, 1.22 | 44, 54 |

With 12,000 regions the longer tick slows such senders. At a fixed 0.75M samples/s, which 0.4.0 could not keep up with, it was 0.15M against 0.10M. What stays is
flushing: 4,000 regions share 128 MiB, so a flush has 32 KB, there are 800 a second, and each writes and syncs two objects for 2.3 ms. That is half of the storage nodes'
time. Only a file that many regions share would remove it, and that was not built.

## At the full shape

[A later record](write-path-of-0.7.0.md#earlier-releases-at-the-full-shape) has the runs. Each had five minutes of warm-up and two of measurement. Ratios are of medians.

| Target, beside 0.4.0 | Measured | |
| --- | --- | --- |
| Remote write 3 times, at a p99 of 70 ms | 1.22 times, at 153 ms against 161 | Missed |
| Shuffled gzip with bursts twice, at 60 ms | 1.05 times, at 109 ms against 79 | Missed |
| By site 1.5 times, at 50 ms | 1.03 times, at 52 ms | Missed |
| Half the resident memory after 25 minutes | 50 GiB, against 105 in an earlier run | Met |
| A default cluster 4 times VictoriaMetrics, and past its top rate | 2.2 times; 1.3 to 1.5 times its rate on six cores | Cost missed |
| 12,000 regions keep half of the 24-region figure | A quarter to a third | Missed |

Both line protocol ratios lie within the runs' spread. Cores in the median runs:

| | Storage loops | Their C2 | Log loops | Log journal | Parsing | Gateway loops | All |
| --- | --: | --: | --: | --: | --: | --: | --: |
| By site, 0.4.0 | 2.04 | 0.81 | 0.80 | 0.35 | 0.50 | 0.41 | 5.7 |
| 04b67c2 | 1.86 | 0.64 | 0.69 | 0.28 | 0.47 | 0.39 | 5.5 |
| Shuffled, 0.4.0 | 2.49 | 0.79 | 1.04 | 0.37 | 0.22 | 0.41 | 6.5 |
| 84ba9d8 | 2.33 | 0.55 | 0.94 | 0.32 | 0.23 | 0.45 | 6.2 |
| Remote write, 0.4.0 | 5.01 | 0.51 | 1.64 | 0.39 | 1.38 | 0.96 | 11.8 |
| e7743b2 | 3.28 | 0.76 | 1.25 | 0.29 | 1.48 | 1.11 | 9.6 |

Under remote write the storage nodes' collectors also fell, from 0.5 cores to under 0.1. Its runs waited 216, 2,604 and 230 s (0.4.0) and 1,891, 181 and 51 s for the
host's cores. The four quiet ones give the same ratio, but **a p99 of 134 and 153 ms against 161 and 114, so the wait is no better.**

### The longer tick by itself

e7743b2 took 0.5M samples/s on a smaller slice: 25 storage nodes, 3 log nodes and 3 gateways, which shared four cores of a busy machine with the generator.
`--coalesce 15ms` and `20ms` gave ticks of 30 and 40 ms. Each run is 50 s after 130, so the JVMs were still compiling. Samples of 15M points read back right.

| Tick, in the runs' order | M points per CPU-second | Storage loops | Log loops | Parsing | Syncs a second | p50; p99, ms |
| --- | --: | --: | --: | --: | --: | --- |
| 30 ms | 0.245 | 0.60 | 0.18 | 0.26 | 205 | 43; 126 |
| 40 ms | 0.239 | 0.57 | 0.17 | 0.30 | 160 | 49; 172 |
| 40 ms | 0.280 | 0.47 | 0.15 | 0.24 | 161 | 46; 130 |
| 30 ms | 0.221 | 0.65 | 0.21 | 0.28 | 203 | 45; 162 |

The means differ by 1.11 times, which is within the runs' spread. Parsing does not depend on the tick, so it shows the machine's speed, and beside it the pairs agree: the
storage loops cost 2.3 and 2.3 times as much at 30 ms, and 1.9 and 2.0 times at 40. That is a sixth less, where the full shape's fell by a third.
**So the longer tick is about half of remote write's gain: 1.1 times of 1.22.** This is an estimate. The slice has fewer log nodes, and the whole was not run at 30 ms.

### The short runs

At 23d3a52 one cluster took remote write, lines by site and shuffled gzip at an even 2.3M/s, for 75, 40 and 35 s after 225, 30 and 20 s.
Remote write did 0.32, 0.31 and 0.30M at a p99 of 134, 142 and 136 ms, against 0.4.0's 0.24, 0.26 and 0.25M at 242, 131 and 135.
By site it did 0.84, 0.90 and 0.92M against 0.4.0's 0.92, 0.98 and 0.97, both at a p99 of 51 ms. Shuffled, it did 0.48, 0.49 and 0.45M at 57, 56 and 59 ms,
against 0.42, 0.44 and 0.41M at 88, 58 and 58. Cores under remote write, in the last pair:

| | Storage loops | Their C2 | Flushes | Log loops | Log journal | Parsing | Gateway loops | All |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 0.4.0 | 4.60 | 1.02 | 0.42 | 1.52 | 0.48 | 1.35 | 0.88 | 11.8 |
| Now | 3.46 | 0.73 | 0.40 | 1.23 | 0.30 | 1.52 | 1.12 | 10.0 |

Storage loops fell by a quarter, as the ticks did, and gateways grew. Line protocol keeps its tick of 30 ms, and its storage
loops fell by much less: 2.04 to 1.83 cores by site, and 2.55 to 2.17 shuffled, in that pair; in the first pair, not at all by site.

By site, the loss is C2's: 1.4 to 1.65 cores against 0.5, in the minute after the traffic changed. We suppose that storage nodes had compiled only the path of numbered keys,
and then had to compile the one for spelled keys, where 0.4.0 has one path for both. After 23 minutes of that traffic alone C2 took 0.24 cores of 4.7, and the
cluster did 1.06M points per CPU-second. 0.4.0 once did 0.75M over minutes 7 to 25, but not beside it, and its short runs above did 0.97M, so we draw no ratio.
Then 4e737f9 and 4d44d11 ran that traffic alone, once, both at the same time on one crowded machine, for a minute after five. They did 0.622 and 0.626M, so the cost
is level there. The p99 was 130 and 377 ms, which is worse and unexplained. We suspected the storage nodes' small heaps, but on a quiet machine the p99 is level.
There they pause about 2,060 times in 105 s, for a median of 3 ms and at most 17; 0.4.0's paused 430 to 1,220 times, for 5 to 13 ms and at most 52. The crowded pair was not repeated.

The slice showed more than the whole. Its remote write gained 1.4 to 1.6 times, perhaps because a wake-up costs more on its machines, and log nodes are a larger share of it.

## The tail

`tools/bench/tail-causes` sets the slowest hundredth of the requests beside every JVM's pauses. This is remote write's first long run, at 66f2d3e, on a machine
that its host kept waiting for 890 s. It did 0.29M points per CPU-second. The median wait was 85 ms, the p90 118 and the p99 260.

| | Pauses in two minutes | Their p50 and p99, ms | Longest near any request, mean | Near a slow one |
| --- | --: | --- | --: | --: |
| Storage nodes | 2,881 | 6, 33 | 16 | 27 |
| Log nodes | 1,451 | 8, 21 | 11 | 17 |
| Gateways | 671 | 6, 20 | 6 | 17 |
| The generator | 1 | 474 | 3 | 262 |

**That p99 is mostly the generator's.** Of the slowest requests, 84% began in the first two seconds, when it replaced its 1,024 writers with new ones. It paused
for 0.12 to 0.34 s in every shuffled run too, and in five of those six the first second held 17 to 78% of the slowest requests.
Since e7743b2 it keeps its writers, and collects its garbage between the warm-up and the measurement. It then made no pause in six runs.

**The store misses 100 ms without it.** In those runs its median was 74 to 83 ms and its p90 104 to 116; 0.4.0's were 71 to 92, and 92 to 144. The longest pause of any
role near a slow request was a mean of 15 ms at most, so collections do not set the tail. A write spends a mean of 63 to 73 ms between parsing and its answer, of which waiting for a tick of 40 ms explains
about 20 and a sync 1. A gateway's loop works for 15 ms a tick, mostly before any frame leaves. And a request needs every node, so it is exposed to the longest of all their pauses.
We did not time the stages apart, nor part moves from flush notices among the 22 resends a second. Nothing was changed for the tail.

A profile of one gateway at 0.5M samples/s put 43% of its HTTP threads in parsing, 19% in Snappy, 8% in digests and 6% in partitioning. Never parsing a known series
would save at most half of 1.5 cores in ten, less its own hashing and look-up, so it stayed unbuilt.

## Other remote write, on the slice

4e737f9 and 75c7a31 alternated on one machine for each traffic, each with the tick that it has at the full shape: 30 and 40 ms. A run is a minute after 3.5 of warm-up,
with no final flush. Samples of 21M and 34M points read back right, and no write was refused.

| M points per CPU-second; p99 in ms | 0.4.0 | Now |
| --- | --- | --- |
| A sixth of 5M/s | 0.144, 0.145, 0.151; 967, 560, 628 | 0.201, 0.193, 0.210; 189, 247, 139 |
| A sixth of 3M/s, with 15 labels | 0.099, 0.099, 0.111; 1,671, 1,546, 1,187 | 0.141, 0.159, 0.246; 678, 783, 212 |

The last pair with 15 labels flatters us: the machine's speed changed, and every role got cheaper by a third. So the gain is 1.4 to 1.6 times.

## Wrong guesses

- **That parts were half of the loop.** They were a seventh. Removing nearly all of their objects gained a tenth.
- **That waves would give one wake-up a tick.** They gave 2.7 in place of 3.2. Senders' requests bunch on one gateway after another, so gateways need different
  times to pack, and some have nothing. On separate machines the network spreads a wave over several milliseconds, and log nodes still sync four times a tick.
- **That longer ticks only save.** Code that runs once a tick reaches C2 after 5,000 calls, which moved from minute 3 into the measured minutes: 0.14 cores became 0.26
  to 0.36. See [the JVM's footprint](jvm-footprint.md).
- **That moves caused a p99 of 200 ms.** It was collections that touched fresh pages, in both releases.

## Not built

| Idea | Worth, by the profile | Why not |
| --- | --: | --- |
| A node sends its whole batch to one log node, which forwards it | 0.5 cores | A hop, a second wait for the burst, and one more machine whose pauses stop everything |
| An event loop of our own in place of Netty's | 0.5 | We would own TLS, back pressure and connection handling |
| Sending to the third replica every fourth tick | 0.15 | That replica is what hides another's slow sync |
| One log entry for all gateways' parts of a region | 0.15 | A new stored format, for 2% |
