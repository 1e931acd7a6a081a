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

7fb3d2d1 and 0.8.0 took turns three times on a machine that ran nothing else, for 60 s and then 30 measured, with no profiler. No answer was wrong.
In the third pair the machine's cores waited 155 and 209 s for the host's, against 5 to 49 in the others.

| | 12 nodes | 150 nodes |
| --- | --- | --- |
| Cores; the limit | 8.0, 7.4, 8.9; 1.3 | 11.8, 12.8, 16.2; 2.3 |
| M points per CPU-second | 0.59, 0.64, 0.53 | 0.37, 0.35, 0.28 |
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

The day still takes five to seven times the limit. **Writes' p99 on 12 nodes is no better than 0.8.0's.** The tail of one node is gone, but in the slowest cuts even the first half was late, so something that they share stood still: the one log leader, its disk or a gateway. [It is the disk](tail-by-phases.md#what-stands-still-the-disk).

What stands in the way of the rest has its measurements in [cold code](cold-code.md), [what a point costs after its commit](after-the-commit.md) and [lists that fit](lists-that-fit.md).

## A small cluster, flat out

93699278 and 0.8.0 took turns on six cores with 3M series, for 12 s and then 12 measured. The last flush counts. Figures are M points per CPU-second, and the third run of 93699278 did not end in its 400 s.

| | 24 regions | 0.8.0 | 12,000 regions | 0.8.0 |
| --- | --- | --- | --- | --- |
| Grouped lines | 2.8, 2.9 | 3.6, 3.5, 3.2 | 0.53, 0.55 | 0.98, 0.96, 1.12 |
| Shuffled gzip | 2.2, 2.1 | 2.3, 2.3, 2.3 | 0.41, 0.49 | 0.87, 0.62, 0.52 |
| One field | 0.71, 0.70 | 0.76, 0.76, 0.72 | 0.08, 0.06 | 0.24, 0.23, 0.27 |
| Remote write | 0.52, 0.51 | 0.48, 0.50, 0.48 | 0.08, 0.09 | 0.16, 0.12, 0.09 |

So the first redesigns made many small regions much dearer. Later runs, below, show far less of it, and [many small regions](many-small-regions.md) has the causes.

## The closing runs of 0.9.0

All ran on a virtual machine of 32 AMD EPYC cores that ran nothing else. [The manual](../docs/benchmarks.md) has the commands and the main tables. No answer or point that was checked was wrong.

### The day

39c0ca1e and 0.8.0 took turns three times, for 60 s and then 30 measured. During the first and third turns of 0.8.0 the machine's cores waited 365 and 473 s for the host's, against 3 to 5 s in the other four. Its second turn gave the same cost.

| | 12 nodes | 150 nodes |
| --- | --- | --- |
| Cores; the limit | 6.6, 6.8, 6.5; 1.3 | 13.0, 12.3, 12.2; 2.3 |
| Gateways; log; storage, medians | 2.6; 0.7; 3.2 | 3.2; 1.9; 7.2 |
| 0.8.0's cores | 12.1, 12.3, 12.5 | 21.8, 20.6, 19.9 |
| Its gateways; log; storage | 4.9; 1.0; 6.3 | 5.5; 2.5; 12.4 |
| Points per CPU-second, over 0.8.0's | 1.80, 1.80, 1.90 | 1.60, 1.59, 1.56 |
| The slowest sender's p99, ms; the limit | 74, 76, 66; 22 | 105, 111, 114; 22 |
| Writes refused; by 0.8.0 | None; none | None; 345, 97, 475 |
| Writes' p99 in the first 10 s, s | 0.16, 0.15, 0.27 | 0.87, 0.84, 1.7 |
| 0.8.0's | 0.56, 0.63, 0.58 | 11, 5.8, 12 |
| 0.8.0's slowest board of the fleet, s | 0.9, 1.9, 1.3 | 10, 7.8, 6.0 |

**The aim of twice 0.8.0's points per CPU-second is missed on both shapes,** and so are a p99 of 50 ms on 12 nodes and of 100 ms on 150. The day takes five times the limit. Reads meet every aim for their waits.
On 150 nodes the cost has not moved since the calm runs of 7fb3d2d1, though they had another machine. There the last flush takes 11 to 12% off the figure, and storage nodes take three fifths of the cores.

These are the first run's phases. Each cell has the median and the p99 in ms, interpolated in the histograms' buckets.

| Phase | Nodes | Half had finished | 90% | The last | What was last |
| --- | --: | --- | --- | --- | --- |
| A cut's parts are acknowledged | 12 | 12; 40 | 12; 42 | 13; 49 | The log's receipt in 94%, and a move in 5% |
| | 150 | 19; 50 | 23; 61 | 26; 71 | A receipt in 84%, a node's reply in 10%, and a move in 6% |
| A zone's or a device's read | 12 | 3; 24 | 6; 44 | 7; 50 | Not recorded |
| | 150 | 5; 48 | 7; 86 | 11; 134 | Not recorded |
| A read of the fleet | 12 | 52; 203 | 69; 203 | 80; 234 | A node's own work in 96%. None was last in over 15% |
| | 150 | 206; 494 | 375; 984 | 500; 990 | The same in 93%, and a retry in 7%. None was last in over 9% |

Before its cut, a write waited a median 13 and 18 ms for the tick, and after it 0.3 ms for the gateway's witness. So half of a typical wait is the tick. In the slowest cuts the first half is already late, which on 12 nodes [was the disk](tail-by-phases.md#what-stands-still-the-disk) in an earlier run.

### Stolen cores and stalls

fd2c841e ran three times on 150 nodes from a cold start, with four cores taken away in bursts. 0.8.0 was not run beside it. The log froze in seconds 70 to 80, every node in 115 to 125, and one more role in 160 to 170.
The machine's cores waited 54 s for the host's during the first run and the one on twelve after it, against 6 s for each of the others.

| The worst sender's p99 in s, from second | 0 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| First run | 19.6 | 20.3 | 17.8 | 14.0 | 9.3 | 5.0 | 1.9 |
| Second run | 11.7 | 11.7 | 9.0 | 4.6 | 0.5 | 0.6 | 0.9 |
| Third run | 10.4 | 10.1 | 7.7 | 2.6 | 0.7 | 0.8 | 0.5 |

- **The backlog no longer feeds on itself on a calm host,** and shrinks by about half a second each second. A stall of 10 s thus takes 14 to 28 s to work off, which leaves little room under the aim of 30.
- **With a busy host it misses.** After the log's stall, the first run stayed over 14 s behind until the next one. Its "normal after" of 10 and 15 s mean little, since the generator takes the ten seconds before a fault as normal.
- **Writes are refused.** Outside the faults' spans, 1,286, 193 and 326 were refused, and 56, 4 and none timed out. So were 349, 397 and 156 panels. We did not trace why the longest write is twice the stall.
- In the calm runs, between faults, the day took 14 to 15 cores, and the slowest sender's p99 was 0.6 to 0.7 s.

On twelve nodes with a store of 25 ms a call, a storage node was killed in two runs. The third did not fit in the time.

| | Longest write, s | Rule | Board | Before it: M points per CPU-second | The slowest sender's p99, ms |
| --- | --: | --: | --: | --: | --: |
| First run | 0.3 | 0.6 | 0.7 | 0.56 | 113 |
| Second run | 0.1 | 0.9 | 0.5 | 0.59 | 121 |

### Flat out, history and revisions

Five lanes shared the machine, each on its own cores: two small clusters, warm and cold history, and revisions. Three turns of each build were planned. Four of the six were lost, because deleting the files of 12,000 regions took longer than a turn's limit allowed.
So history has one run. The small clusters ran twice more at fd2c841e, with both builds at once.

- **The suspected loss on 12,000 regions is mostly gone.** Grouped lines cost the same as in 0.8.0, but their top rate was 22 and 19% lower in the two later runs. 0.8.0 took 18 to 20 s to finish its flush there, against 9. Gzipped lines ran once, at 0.62M points per CPU-second against 0.86. With one field to a line, 0.8.0 did 0.18M and the new build did not end in the time.
- **The fleet's first year** took 2.6 to 4.3 s of CPU, against 3.2 to 5.4 for 0.8.0 and 7.5 to 9.1 for the peer. It kept 3.9 to 4.7 of its six cores busy. On all six, the daily questions would take 0.27 to 0.30 of the peer's time, and the hourly one 0.40.
- The slowest of seven first years took 16 ms for a meter and 30 ms for a site, against aims of 50 and 100.
- **Revisions' cost to writes is still not shown to be within 3%.** Four runs of 16 or 32 turns gave 1.06, 1.02, 1.01 and 1.06 of the plain grid's CPU, and the control gave 1.00, 0.98, 0.95 and 0.93. The medians of the turns were 1.01, 0.95, 1.05 and 1.02. Other series' reads gave 0.98 to 1.17, beside a control of 0.98 to 1.23.
- Back-fill was not measured on 0.9.0.
