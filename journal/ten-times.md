# Ten times Tidewire

The aim was 50M points/s over 300M series on 150 storage nodes for 15 minutes, with flushes, compaction, moves and machine
failures, and a p99 of 100 ms outside faults. It was run twice, on two write paths. **The rate held both times, and the second run's sample read back
right. The p99 was missed both times, and by more in the second: 2.0 s, where a bare echo on the same machines took 1.5 s.** Its last
80 s, with default ticks and without its two worst machines, had a p99 of 202 ms and an echo's of 74.

## The second run

It ran at 063e1af, on the [1,000-node run's machines](thousand-nodes.md#method) and with the same echo. The load rose over 110 s, and the 15 minutes began 33 s later.

| Part | Machines | Settings other than the defaults |
| --- | --- | --- |
| 150 storage nodes, 12,000 regions | 22 of 8 cores | `--write-buffer 2GiB --heap 3200MiB --cache 1GiB` |
| 41 log nodes, 60 topics | 16 of 3 cores, the storage machines, and three more of 8 | `--topic-budget 768MiB` |
| 12 gateways | 6 of 8 cores | `--coalesce 5ms`, for the first 11 minutes |
| MinIO, with no parity | 2 of 6 cores | |
| 12 generators, 6 of them `--shuffled` | 6 of 8 cores, two shared with log nodes | `--gzip`, ten moves and twelve queries a second in all |

| Measure | Result |
| --- | --- |
| Writes | 45.0G points in 900 s. All 4.5M requests got 204 in the end. 963 attempts got 503 and 10,307 were cut off, nearly all while gateways restarted |
| Check | 1.06G points of the whole run, read after all the faults. None was missing, doubled or wrong |
| Moves | 10,416 done and 86 failed, the ramp included. Pause p50 27 ms, p99 135 ms |
| Queries | 11,952, the ramp included. None failed, and 22 were empty, which we did not trace. p99 0.9 to 1.5 s |
| Flushes | 79 a second, 37 MB/s. We did not count merges |

| Period | Cores | Points per CPU-second | Stolen cores | p50; p99 wait, ms | Echo's p50; p99 |
| --- | --: | --: | --: | --- | --- |
| **All 15 minutes**; waits outside faults | 46.8 | 1.07M | 9.5 | **146; 1,962** | 27; 1,451 |
| The first 640 s, with short ticks; likewise | 50.0 | 1.00M | 9.6 | 179; 2,082 | 31; 1,561 |
| 90 s with default ticks, less the worst storage machine | 36.3 | 1.38M | 10.9 | 112; 248 | 22; 99 |
| The last 80 s, less the worst gateway machine too | 33.7 | 1.48M | 7.6 | 105; 202 | 15; 74 |

| Fault | Longest wait |
| --- | --: |
| The active controller killed | 2.9 s |
| A machine with seven storage nodes and a log node lost power, and came back after 65 s | 2.8 s |
| Another such machine destroyed | 3.6 s |
| All gateways restarted under load, within 45 s | 6.1 s |
| A machine with two gateways and the active controller lost power | 1.1 s |

The first three say little, since waits as long came with no fault. The power cuts only killed processes, and dropped no unsynced data.

### Short ticks made the waits longer

We took `--coalesce 5ms` from the first run, since a default tick of 40 ms seemed to leave no room for a p99 of 100. That was the wrong guess. With
12 gateways and 41 log leaders, nodes sent 635,000 messages a second. The kernels were busy for 140 cores, of which Skerry had 50 and generators and MinIO 22. On
the worst gateway machine, two processes of the platform that carry its traffic each used nearly a whole core. The echo, which runs no Skerry code, took seconds
from there, and to one storage machine. Gateways resent 5,700 times a second. The controller set that storage machine's nodes aside
again and again, and took them back when they were idle and well. A topic that its log node led was blocked once, which caused 39 of the refusals.

So we chose those two machines for the faults, and restarted the gateways with default ticks. Messages fell to 310,000 a second, resends to 50, and cores by a third.
The rows above are not a clean comparison: the JVMs were warmer, a machine was gone, and a neighbouring cluster on the same hosts had just ended.

### Whose wait it is

With no load the echo's p99 was 11 ms, in a sample of a few seconds. So the machines' share is not a fixed tax: it grows with the messages that we put through their tunnels. A write
makes three trips in turn, and one trip's p99 was never under 60 ms at this load, so these machines cannot show 100 ms. But the median was about 100 ms at best,
against 15 for the echo, and with default ticks the target would probably be missed on good machines too.

## The first run

Its p99 was 329 ms, and its sampled check was lost, because our script took the cluster down while it was still reading.
It ran at 533412f6, on virtual machines whose network is a tunnel that uses their own cores. About one machine in six lost over
0.2 cores to its host, and which ones changed by the minute. We left out the twelve storage machines that had been worst.

| Part | Machines | Settings |
| --- | --- | --- |
| 150 storage nodes, 12,000 regions | 38 of 4 cores | `--write-buffer 2GiB --heap 3200MiB --deletion-delay 1m` |
| 30 log nodes, 60 topics | 30 of 3 cores | `--topic-budget 768MiB --sync-interval 1ms` |
| 10 gateways | 4 of 8 cores, 6 of 4 | `--coalesce 5ms --gateway-buffer 1GiB` |
| MinIO, with no parity | 12 of 3 cores | |
| 8 generators, 4 of them `--shuffled` | 8 of 4 cores | `--gzip`, 1,000 lines a request, ten moves and eight queries a second in all |

All kernels used CUBIC. After 90 s the controllers were replaced by a trial build that always spreads log leaders (see below).

| Measure | Result |
| --- | --- |
| Writes | 45.0G points in 900 s. All 4.5M requests were answered 204 |
| Wait outside faults | p50 86 ms, p99 329 ms: 271 grouped, 385 shuffled. In the best 10 s, 8% were over 100 ms |
| Moves | 8,998 done, 4 refused. Pause p50 16 ms, p99 67 ms |
| Queries | 7,208, none failed or empty, p99 177 to 274 ms |
| Flushes and merges | 195,000 and 7,600, counted from the nodes' start eight minutes earlier |
| CPU | 37 to 40 cores, which is 1.3M points per CPU-second: storage 17 to 20, log 11 to 13, gateways 8 |
| CPU, by the machines' kernels | 113 cores on the nodes' machines, tunnels included. Seen from outside, the median machine was 52% busy, in a pool that also held 39 other machines |

| Fault | Longest wait | Last wait over 0.5 s |
| --- | --: | --: |
| Both controllers killed in turn | 0.9 s | |
| A machine with four storage nodes lost power, and came back after 70 s | 1.6 s | 3.1 s |
| A log machine was destroyed, and its six replicas rebuilt | 1.4 s | 6.2 s |
| A machine with three storage nodes was destroyed | 2.0 s | 4.7 s |

A region flushed about every three minutes, too seldom to gather the eight files that start a merge. So we asked for ten flushes
of the whole cluster, eight of them in the thirteenth minute. That made 1,150 flushes and 40 merges a second, at 75 cores, with a
p99 of 349 ms. The figures above include it.

## Its bottleneck: a log leader's network

No loop was over 55% busy. Gateways spent 42% of their time unzipping and parsing, and a storage loop only a third of its time on
rows and commits. The log's disks synced 24 MB/s each in under a millisecond, and the store took 30 MB/s.

But [leaders were gathered](write-path.md) on ten log nodes, and each sent 47 MB/s, three times an even share. In one rehearsal a
leader's machine lost half a core to its host and stopped short of that. Its queue to one follower overflowed, that follower fell back
on snapshots, and gateways filled with parts for its six topics. **The whole cluster did 30M points/s, with waits of 10 s, for as long as we watched.**

| Change, each on top of the last | Mean wait in the gateway | Shuffled p50; p99, ms, over four generators | Cores, less the JIT |
| --- | --: | --- | --: |
| Defaults, 6 gateways, BBR, an earlier build, less noise | 81 ms | 93 to 95; 209 to 242 | 30 |
| CUBIC, with that slow leader | 653 ms | 6,700 to 6,900; over 10,000 | 22, at 31M/s |
| The noisy machines left out or made followers; 5 gateways | 104 ms | 118 to 125; 437 to 924 | 29 |
| Ticks of 15 ms in place of 30 | 87 ms | 103 to 105; 182 to 238 | 33 |
| 10 gateways, and syncs 1 ms apart in place of 4 | 117 ms | 87 to 97; 546 to 747 | 36 |
| Leaders spread over all 30 log nodes | 69 to 81 ms | 91 to 93; 397 to 435 | 37 |

Noise is as large as any of these steps. Spreading cut the busiest log node's sending from 54 to 18 MB/s for one more core, and the slow
machine, by then losing half as much, led two topics without that collapse. It did not clearly cut waits: over all requests, the 90 s before had a p50 of 87 ms and a
p99 of 332, and the calm minutes after had 82 and 333. We had first read a gain of 40 ms from the means of two half minutes.

From 1542e6f1 until [a later rule](collapse.md#the-causes), the controller spread leaders when log nodes journal over 16 MiB/s on average, and gathered them again below 8. They
journalled 23 here and 12 at Tidewire's load on six. Bytes that reach storage nodes were the first signal tried, but remote write
sends seven times as many of those for each point, and logs few of them. The switch itself has run only against a model of the log.

## What is left

- **The p99**, on a real network. A shuffled request waits for the slowest of 150 storage nodes and 41 leaders, so any one stalled machine holds all of them.
- A gateway that restarts under this load takes its full share while its code is cold, and refuses some of it.
- Not run: default ticks for all 15 minutes, the loss of a store machine, a machine for each storage node, and the loss of unsynced data.
