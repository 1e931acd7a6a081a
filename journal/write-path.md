# The write path at 12,000 regions

## Problem

0.3.0 did 5M points per CPU-second with 24 regions on 3 nodes, and a tenth to a thirtieth of that at Tidewire's
shape. The target was three times its full-shape figures, with a p99 of 50 ms.

All runs here are single runs of the full shape on 29 virtual machines with 2 ms round trips: 150 storage nodes, ten to
a machine, 14 log nodes, 3 gateways, ten moves a second. The host is shared and took up to a fifth of a gateway's
time, and the phases differ in how far the JIT had come, so read a difference of under 15% as none.
[The final runs](#the-final-runs) are below.

## Roofline

| Primitive on those machines | Cost | From |
| --- | --: | --- |
| Waking a thread that does next to nothing | 60 to 70 µs | The JVM's own service threads: CPU time over wake-ups |
| A storage loop's wake-up in 0.3.0 | 140 µs | The same, 175 times a second on each node |
| A small send, or a receive with its TCP acknowledgement | 20 to 35 µs | Kernel samples over messages |
| A journal write and sync | 500 µs | Journal threads over syncs |
| A cache miss in a JVM that shares its machine with nine others | about 175 ns | Samples in the look-ups over the lines that they touch |

A storage node gets 33,333 points a second, which take it 3 ms to store. To stay under 50 ms it must also wake 33
times a second, with cold caches, to receive from three gateways and send to four log leaders:

| At 33 ticks a second | Cores |
| --- | --: |
| 150 nodes × (65 µs to wake + 3 × 25 to receive + 2 to 4 × 35 to send + 100 of cold code) | 1.5 to 1.9 |
| Log: 10,000 to 20,000 receives, 460 syncs, replication | 0.7 to 0.9 |
| Gateways: 5,000 to 15,000 sends, 5,000 HTTP requests | 0.6 |
| 5M points: parse, number, log three times, buffer, flush | 0.8 |
| **Floor** | **3.6 to 4.2** |

Three times 0.55M is 3.0 cores. So on these machines the target lies beyond the floor of any design that keeps the
leader on the path and ticks every 30 ms. The lever is messages and wake-ups for each tick, not bytes.

| For each tick and storage node | 0.3.0 | Now |
| --- | --- | --- |
| Frames in | 3, at any time | 3, together |
| Messages to the log | One for each topic and frame, to up to 14 nodes | One to each of 4 nodes |
| Answers from the log | As many | 4 a second |
| Answers to gateways | 3 or more | 6 a second |

## What was built

| Change | Commit | Why |
| --- | --- | --- |
| A tick is one *cut* in flat arrays, with one number for all its parts | e34570a | The gateway's loop made a queue entry, a sequence and a packed batch for each part |
| The leader [numbers keys](series-numbers.md) | e34570a | The log carried each key three times for each sample |
| The log sends [receipts](receipts.md) to gateways | e34570a | Halves a storage node's wake-ups, and lets it apply a second's rows at once |
| Gateways tick on one storage node's clock | 7acb5db | Three frames share a wake-up, an append and a sync |
| Leaders are gathered on one zone's log nodes, and topics share their three nodes | 7acb5db, e37720c | A node writes most topics once regions have moved, and pays for each leader |
| A log leader waits for a tick's burst to end | e37720c | One Raft entry for each topic and tick |
| No log timer looks over all regions | e37720c | They were 15% of the log's loop |
| Appends for one log node share a message | b9f1d0b | The codec was 9% of the storage loop |

## Step by step

Cores for remote write sharded by series, at 3M samples/s:

| Build | Gateway loop | Storage loops | Log | Syncs a second | p50 and p99 wait, ms |
| --- | --: | --: | --: | --: | --- |
| 0.3.0, which managed 2.67M/s | 2.5, saturated | | | | p99 3,170 |
| Cuts, numbers and receipts | 1.07 | 5.76 | 6.53 | 2,330 | 124, 304 |
| Aligned ticks, a 2 ms nap for other gateways, gathered leaders | 1.05 | 5.59¹ | 5.28 | 2,340 | 103, 247 |
| Waiting for all gateways, shared nodes, fewer timers | 1.05 | 4.92¹ | 4.72 | 3,100 | 95, 258 |
| The burst really gathered; CUBIC in place of BBR | 1.01 | 5.90² | 3.41 | 1,320 | 72, 124 |
| The same with 18 ms ticks | 1.15 | 7.13 | 3.20 | | 70, 140 |

¹ Five times the fifth of the nodes that had the default JVM options. ² With 31 ticks a second; the rows above missed some.

Line protocol, 100 lines a request, at 5M points/s:

| Build | Gateways | Storage loops | Log | Syncs a second | p50 and p99 wait, ms |
| --- | --: | --: | --: | --: | --- |
| Cuts, numbers and receipts | 1.51 | 3.42 | 4.60 | 2,230 | 50, 73 |
| Aligned ticks, gathered leaders | 1.66 | 3.32¹ | 3.03 | 1,350 | 43, 66 |
| Shared nodes, fewer timers | | | 2.46 | 1,970 | 37, 59 |
| The burst really gathered; HTTP threads sleep until the tick | 0.96 | 2.81 | 1.96 | 882 | 43, 64 |

## Tried and left off

**Gateways that [relay](relay.md) for each other**, at 150 nodes with shuffled lines. A node's wake-ups fell from 117 to 51 a
second, but the storage loops only from 3.13 to 2.77 cores, and the p99 rose from 70 to 84 ms. So the cost is not the waking but the
first touch of cold code and regions: across the three traffics a tick costs a node about 0.4 ms, and 5 µs for each part.

**JVM options.** In its first five minutes each storage JVM compiles for 10 to 30 ms a second, which is 1 to 5 cores in all, and as
much as the loops. Each row is five times what a fifth of the nodes used, side by side with the defaults.

| Storage nodes' options | Traffic | Loops | C2 | The defaults' loops and C2 |
| --- | --- | --: | --: | --- |
| C1 only | Remote write | 9.46 | 0 | 5.59, 0.38 |
| C2 only for the engine's packages | Remote write | 9.18 | 0.08 | 5.59, 0.38 |
| Thresholds a fifth as high | Remote write | 4.43 | 4.22, and 0.56 more in C1 | 4.92, 3.62 |
| No C1 | Remote write | 4.89 | 3.74 | 4.92, 3.62 |
| Less inlining | Shuffled | 2.86 | 0.99 | 2.80, 1.39 |
| Fewer loop optimisations | Shuffled | 2.77 | 1.50 | 2.80, 1.39 |
| No uncommon traps, and later compilation of loops | Shuffled | 2.65 | 0.93 | 2.80, 1.39 |

Even cold code is 40% cheaper from C2, so it stays. The last row saves half a core for a few minutes after a start, and we did not
measure what it costs a busy node for good. The ahead-of-time cache was not tried: it moves compilation earlier, and does not lessen it.

## The final runs

0.3.0 and 8554556b ran one after the other on the same machines, with the same seeds and CUBIC. The generator is `skerry bench`, in three
shards, with `--moves-per-second` and `--queries-per-second`. Grouped traffic is `--batch 100`, warm for 180 s and measured for 120;
shuffled is warm for 60 and measured for 90. Cores are the processes' user and system time, without MinIO and the generators. A range
is over the three shards. `tools/bench/tidewire/` has scripts for such a grid.

| Traffic | 0.3.0: cores, M per CPU-second, p99 | 8554556b | Gain | An earlier, quieter run of nearly that build |
| --- | --- | --- | --: | --- |
| A site to a request, 5M/s | 12.0, 0.42, 71 ms | 10.3, 0.49, 108 to 124 ms | 1.16 | 8.6, 0.58, 64 ms |
| Shuffled gzip, 2.3M/s | 13.2, 0.175, 101 ms | 8.8, 0.26, 142 to 148 ms | 1.5 | 0.265M, 70 ms |
| Remote write, 3M/s | 19.0, 0.158, 603 ms | 18.1, 0.166, 930 to 1,030 ms | 1.05 | 0.19M, 124 ms |
| Remote write, 5M/s | Not run | 22.4, 0.22, 630 to 870 ms, no refusal | | |

The first row was run once more at 43049664, on a new cluster and measured for 100 s: 9.0 cores, 0.56M and a p99 of 61 to 62 ms.
Compilers still had 2.9 of those cores, and the storage loops 3.0.

The targets were a gain of 3 and a p99 of 50 ms. Both are missed in every row, and in the table's pair of runs the p99 is worse than 0.3.0's.
During the new build's run one log leader's machine lost more time to its host than it used. That may explain the waits, since every request
now depends on four log nodes where it used to depend on a few of fourteen. It also shows a gap: nothing takes leadership from a log node
that is slow but alive. Part of the gain is the balancer's, as the cluster made 10.4 to 11 moves a second where 0.3.0 made 25 to 27.
A move's pause had a p99 of 42 to 52 ms, and 310 ms under remote write.

Every point of these runs was read back. A real vmagent sent 1.5M samples of 20,000 series with 15 labels beside the load, and none was wrong.

| Beside the load | Result | Target |
| --- | --- | --- |
| 300 queries over 1.96M series, at once | All finish in 18 s, no node dies, write p99 7.8 s | Write p99 100 ms |
| 1,500 gzip requests of 28 MB at one gateway | The slowest takes 4.9 s, and the slowest one-line write 1.7 s | 30 s and 1 s |

Ten storage nodes share six cores there, and each sizes its query threads as if it were alone. We did not profile that run.

## Wrong guesses

- **That fewer hops would do it.** The first build removed half of the messages on paper, and was no cheaper for remote
  write. 0.3.0's saturated gateway had been batching for seconds; a gateway that keeps up sends more, smaller ticks.
- **That aligned gateways arrive together.** A gateway needs 12 to 15 ms to pack and send a tick of 30,000 rows, so a nap
  of 2 ms caught one frame, and added a wake-up to each: 160 a second for each node, up from 108.
- **That the log gathered a burst.** Its timer asked "has anything come?" before the turn's end, which is when appends are
  proposed, so the answer was always no. Only the count of syncs showed it.
- **That the p99 of 250 ms was ours.** The machines' kernels used BBR, which paces a bursty connection and now and then
  holds it to four packets for 200 ms. That change and the one above were not measured apart.
- **That shorter ticks would shorten remote write's waits.** They cost a fifth more in the storage loops and gained
  nothing: 71 bytes a sample cross the tunnel from three machines, and that sets the wait.

## Not built

- **Gateways that own the numbers.** It is what would cut those 71 bytes, or 370 with 15 labels, to about 12. Every
  gateway would hold all 30M series, and a move or a flush would have to renew its table. A cheaper form sends the
  hash, and the key only when a filter says that the leader may lack it. This is the next thing to try for remote write.
- **A log that does not look at regions.** Judging and indexing records is 10% of the log's loop, and fencing by
  bundle would void other regions' writes at each of ten moves a second.
- **Sleeping until the next tick is due.** One wake-up a tick, but every query and move would wait up to 30 ms at each step.
- **Ticks of 60 ms.** They would save over a quarter of all CPU by the table above, at a p99 near 100 ms. `--coalesce 20ms` does that.
