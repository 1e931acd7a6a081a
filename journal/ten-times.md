# Ten times Tidewire

The aim was 50M points/s over 300M series on 150 storage nodes for 15 minutes, with flushes, compaction, moves and machine
failures, and a p99 of 100 ms outside faults. **The rate held and no write failed, but the p99 was 329 ms, and that run's points
were not checked.**

## The run

One run, at 533412f6, on virtual machines whose network is a tunnel that uses their own cores. About one machine in six lost over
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

## The bottleneck: a log leader's network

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

Since 1542e6f1 the controller spreads leaders when log nodes journal over 16 MiB/s on average, and gathers them again below 8. They
journalled 23 here and 12 at Tidewire's load on six. Bytes that reach storage nodes were the first signal tried, but remote write
sends seven times as many of those for each point, and logs few of them. The switch itself has run only against a model of the log.

## What is left

- **The p99.** A shuffled request waits for the slowest of 150 storage nodes and 30 leaders, so any one stalled machine holds all of
  them. Tidewire's own load had a p99 of 147 ms on such machines in the same hour. We did not find how much is the machines' and how much ours.
- Nothing takes leadership away from a log node that is slow but alive.
- **The sampled check of the long run was lost**: our script took the cluster down while it was still reading. A fresh run of 45 s, with default ticks
  and syncs, in which three storage nodes and a log leader were killed, passed its check of 192 sites and 20M points. One of its generators fell behind,
  so it wrote 48M points/s.
- Not run: default ticks and syncs for 15 minutes, merges that arise by themselves, the loss of a gateway or of a store machine, a
  machine for each storage node, and the loss of unsynced data (the power cut only killed the processes).
