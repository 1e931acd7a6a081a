# Where the time of Tidewire's day goes

The day has no end, so its "time" is the cores that it keeps busy, and the wait of each request. [The national day](national-day.md) has tables of its own.

## The limit

This is what the hardware would need for a second of the day if only unavoidable work were done. Each price was measured alone on this kind of machine, with warm caches, except the two that are marked as guesses.

| Work in a second | Price | Cores, 12 nodes | 150 nodes |
| --- | --- | --: | --: |
| 2M samples of remote write: Snappy, a hash, a look-up | [190 ns](cost-of-a-sample.md#the-roofline) | 0.38 | 0.38 |
| 3M points of lines, 2M of them gzipped | 29 ns, and 18 to inflate | 0.12 | 0.12 |
| 11,100 requests: one receive and one send | [25 µs](cost-of-a-request.md) | 0.28 | 0.28 |
| 25 ticks: each gateway sends each storage node a frame | 25 µs | 0.02 | 0.28 |
| 25 ticks of each storage node, as a thread in C | [144 µs](cold-loops.md) | 0.04 | 0.54 |
| The log's three synced copies: what its journals' threads take now | | 0.18 | 0.20 |
| 5M points into a buffer, and then a file | 30 ns, a guess | 0.15 | 0.15 |
| 28 reads that go to every node, and 190 that go to one | 50 µs for a message and its answer | 0.03 | 0.22 |
| Scanning and answering | A guess, at 5 ns a series | 0.1 | 0.1 |
| **In all** | | **1.3** | **2.3** |

Twice the limit would be 1.9M and 1.1M points per CPU-second. The aims are 0.8M and 0.5M.

A shuffled write's limit is half a tick, four messages and a sync: about 22 ms with ticks of 40 ms.

## After the first redesigns

These are [one numbering](one-numbering.md), [the buffer in columns](buffer-in-columns.md), [cheaper requests](cost-of-a-request.md) and gathered log leaders.
ddeeaa8b and 0.8.0 took turns three times on a machine that ran nothing else, for 60 s and then 30 measured. No answer was wrong. In the runs marked * the host took 3.5 to 5.3 cores.

| | 12 nodes | 0.8.0 | 150 nodes | 0.8.0 |
| --- | --- | --- | --- | --- |
| M points per CPU-second | 0.49, 0.49, 0.36* | 0.37, 0.40, 0.40 | 0.29, 0.31, 0.24* | 0.23, 0.22, 0.20* |
| Cores in calm runs: gateways; log; storage | 3.4; 0.8; 5.2 | 4.9; 1.0; 6.4 | 4.1; 1.7; 8.9 | 5.5; 2.3; 12.4 |
| The slowest sender's p99, ms | 97, 122, 194* | 113, 110, 62 | 121, 97, 982* | 898, 511, 29,770* |
| A board of the fleet, s | 0.5, 0.6, 2.1* | 1.1, 1.8, 1.4 | 2.5, 2.3, 30* | 6.8, 7.8, 26* |

That is seven and six times the limit.

`tools/bench/profile` then read every thread's time on a core and in the queue for one, in seconds 86 to 116 of one run of each shape at 93699278. The rest of a thread's time is sleep.
The profiler that ran beside it adds about a seventh, and makes compilers work again.

| Cores | 12 nodes: ran | Queued | 150 nodes: ran | Queued |
| --- | --: | --: | --: | --: |
| Gateways: HTTP, parsing and packing | 3.19 | 0.84 | 3.29 | 2.73 |
| Gateways: loops | 0.78 | 0.28 | 1.32 | 0.77 |
| Gateways: reads | 0.34 | 0.14 | 0.41 | 0.66 |
| The log: loops | 0.67 | 0.25 | 1.27 | 1.14 |
| The log: journals and files | 0.48 | 0.15 | 0.98 | 0.83 |
| Storage: loops | 1.84 | 0.60 | 5.22 | 14.25 |
| Storage: scans | 2.86 | 2.50 | 3.63 | 18.38 |
| Storage: flushes, indexes, files and the store | 1.14 | 0.36 | 0.38 | 0.57 |
| Compilers | 0.35 | 0.13 | 2.28 | 6.94 |
| Collectors | 0.34 | 0.10 | 0.34 | 0.23 |

- **The machine computes.** The threads that work on disks take under a seventh of the time, and the kernel's sockets about a sixth of a storage loop's.
- **On 150 nodes, work comes in bursts.** A third of the cores are idle, and yet a storage loop waits nearly three times as long for a core as it runs. A tick wakes all 150 at once, and so does a read of the fleet.
- **The start is the hard case.** With no core stolen, writes on 150 nodes began 2 s behind, and 758 panels were refused in the first 45 s.

So each part must be given less to do, and above all the storage loops, the scans and the gateways' parsers.

## By phases, halfway through the second round

a9aa246d ran each shape once, for 80 s and then 35 measured, with the profiler on. The host took 2.4 and 2.6 cores, against 1.6 and 0.6 in the runs above. The day took 11.2 cores on 12 nodes and 14.7 on 150, which is nine and six times the limit.
Each cell has the typical time and that of the slowest 1%, in ms, from [the gateways' histograms](tail-by-phases.md).

| Phase | Nodes | Half had finished | 90% | The last | Why the last were last |
| --- | --: | --- | --- | --- | --- |
| A cut's parts are acknowledged | 12 | 14; 45 | 14; 70 | 15; 146 | One node stood still, most likely for page faults inside a collection. A move was last in 6% |
| | 150 | 34; 90 | 38; 99 | 45; 144 | A log leader's receipt in 83%, a move in 12%, a node's reply in 5%. No storage node was last in over 2% |
| A zone's or a device's read | 12 | 4; 49 | 8; 86 | 10; 137 | More work on that node, or its wait for a core. None was last in over 11% |
| | 150 | 8; 68 | 14; 141 | 21; 211 | The same, and a moved region in 2% |
| A read of the fleet | 12 | 161; 760 | 225; 920 | 243; 976 | One node in 98% |
| | 150 | 325; 986 | 565; 2,320 | 679; 2,452 | 150 scans take turns on ten cores. A moved region was last in 12% |

Before its cut, a write waited a typical 13 and 18 ms for the tick, and under 1 ms for all else. Senders saw 39 and 72 ms, and 175 and 169 at the p99, where the limit is 22.

**The two shapes have different troubles.** On 12 nodes the tail is long, and belongs to one node at a time. On 150 nodes even the first half is slow, since all loops wake together and queue for cores: they ran for 4.6 cores and waited for 12.8.
The start on 150 nodes was worse than before. Writes were up to 10 s behind for 25 s, and 774 were refused. That build had [a training that was taken back](cold-code.md).

## After the second round

7fb3d2d1 and 0.8.0 took turns three times on a machine that ran nothing else, for 60 s and then 30 measured, with no profiler. [The manual](../docs/benchmarks.md#tidewires-day) has the new build's figures. No answer was wrong.
In the third pair the machine's cores waited 155 and 209 s for the host's, against 5 to 49 in the others.

| | 12 nodes | 150 nodes |
| --- | --- | --- |
| Cores; the limit | 8.0, 7.4, 8.9; 1.3 | 11.8, 12.8, 16.2; 2.3 |
| 0.8.0's cores | 12.5, 12.1, 13.2 | 23.8, 20.4, 22.4 |
| Points per CPU-second, over 0.8.0's | 1.56, 1.62, 1.47 | 1.83, 1.54, 1.28 |
| The slowest of four senders' p99, ms | 103, 101, 65 | 95, 102, 187 |
| 0.8.0's | 88, 99, 69 | 8,282, 346, 4,014 |
| 0.8.0's slowest board of the fleet, s | 0.8, 2.0, 1.3 | 13, 7, 16 |
| A cut in the first run, typical and slowest 1%, ms: half | 13; 75 | 22; 48 |
| 90% | 13; 76 | 24; 51 |
| The last | 13; 87 | 25; 66 |
| A read of the fleet, likewise: half | 69; 234 | 233; 495 |
| 90% | 86; 245 | 323; 956 |
| The last | 99; 383 | 352; 976 |

The day still takes five to seven times the limit. **Writes' p99 on 12 nodes is no better than 0.8.0's.** The tail of one node is gone, but in the slowest cuts even the first half was late, so something that they share stood still: the one log leader, its disk or a gateway. That was not traced.

What stands in the way of the rest has its measurements in [cold code](cold-code.md), [what a point costs after its commit](after-the-commit.md) and [lists that fit](lists-that-fit.md).

## A small cluster, flat out

93699278 and 0.8.0 took turns on six cores with 3M series, for 12 s and then 12 measured. The last flush counts. Figures are M points per CPU-second, and the third run of 93699278 did not end in its 400 s.

| | 24 regions | 0.8.0 | 12,000 regions | 0.8.0 |
| --- | --- | --- | --- | --- |
| Grouped lines | 2.8, 2.9 | 3.6, 3.5, 3.2 | 0.53, 0.55 | 0.98, 0.96, 1.12 |
| Shuffled gzip | 2.2, 2.1 | 2.3, 2.3, 2.3 | 0.41, 0.49 | 0.87, 0.62, 0.52 |
| One field | 0.71, 0.70 | 0.76, 0.76, 0.72 | 0.08, 0.06 | 0.24, 0.23, 0.27 |
| Remote write | 0.52, 0.51 | 0.48, 0.50, 0.48 | 0.08, 0.09 | 0.16, 0.12, 0.09 |

So the first redesigns made many small regions much dearer. One later run on four cores did not show that, and this layout has not been run since.
