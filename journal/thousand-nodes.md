# A thousand storage nodes

The aim was 33M shuffled points/s on 1,000 storage nodes with ten moves a second, within a third of the cost on 150 nodes, and at a
p99 of 200 ms. **The cost was met, at 9% more than on 150 nodes. The wait was missed: the median was 190 ms, where it
[had been 1 s](relay.md), and the p99 was 1.05 s.** The first of two attempts collapsed.

## Method

The machines are virtual, share their hosts with others, and talk through tunnels that use their own cores.

| Part | 150 nodes, at 72ea709 | 1,000 nodes, at ddce009 |
| --- | --- | --- |
| Storage nodes, 80 regions each | 4 machines of 8 cores | 25 of 8 cores |
| Log nodes | 4, on machines of 3 cores | 16 on such machines, and 50 on the storage machines |
| Gateways, on 8 cores each | 3 | 6 |
| Load | 30M series, 5M points/s | 200M series, 33.4M points/s |

Both had one MinIO on two machines, CUBIC, and `skerry bench --shuffled --gzip` with no queries. To fit forty to a machine, storage nodes had
`--write-buffer 200MiB --heap 480MiB --cache 256MiB`. Log nodes had `--topic-budget 128MiB`. The four also had `--heap 3GiB`, and the 66 had the collector
options named below. Ticks, syncs and the number of topics were the defaults.

The load rose by one generator every 20 or 25 s, over 140 s and 75 s. The longest wait in the large ramp was 3.2 s, where starting at the
full rate had cost 20 to 45 s. The full rate then ran for 5 and 6.75 minutes.

**The echo** shows the machines' share. Every 41 ms, a small program on each of three gateway machines sends a byte over TCP to every storage machine,
and waits for all the echoes. It ran beside the load, so it queues for the same cores and tunnels. A write makes three such trips in turn: to storage
nodes, to log leaders, and to followers.

## Figures

Costs are from the two minutes that began 4.5 minutes after the first write. Both include flushes, at 40 and 271 a second, and no merges.

| | 150 nodes | 1,000 nodes |
| --- | --: | --: |
| Cores | 8.75 | 63.6 |
| Storage, log, gateways | 5.55, 2.08, 1.00 | 40.8, 15.4, 6.9 |
| Of all, the compilers | 1.1 | 11.0 |
| **Points per CPU-second** | **571,000** | **526,000** |
| Less the compilers | 657,000 | 636,000 |
| Cores by the kernels, with tunnels, generators and MinIO | 22 | 128 |
| Cores stolen by the hosts | 2.7 | 12.4 |
| Frames a second from a gateway to a node | 30 | 16 |
| Points checked by sample, all right | 158M | 264M |
| Moves done, and their pause's p99 | 4,801, 79 ms | 4,402, 65 ms |

Every write was answered 204. On 1,000 nodes three moves were refused, the first by a gateway that had been paused.

| Waits, ms | p50 | p99 | Echo's p50 | Echo's p99 |
| --- | --: | --: | --: | --: |
| 150 nodes, the two minutes above | 72 | 333 | 6 | 19 |
| **1,000 nodes, all 290 s at the full rate** | **190** | **1,055** | 18 | 181 |
| Its first 160 s | 174 | 475 | 16 | 71 |
| The rest, while two machines each lost over a core to their hosts | 208 | 1,297 | 21 | 280 |

The p99 rose and fell with the echo's, at about five to seven times its size. These machines cannot show
200 ms, but **that does not show that better ones would**: the median alone nearly spends it. A gateway's loop was 55% busy, and sent a node 16 frames a second where
a tick of 40 ms allows 25. We think that a wave for 1,000 nodes takes so long to pack and send that the next multiple is often missed, but did not trace it.
Those longer ticks are also part of why the cost held.

## Beside other large runs

Each is one run of gzipped line protocol with ten moves a second, on up to 53 virtual machines of 340 cores in all, whose network is a tunnel
that uses their own cores. Beside each ran a bare echo: a byte from a gateway's machine to every storage machine and back. A write makes three such trips.

| Storage, log and gateway nodes | Traffic | Points per CPU-second | Cores stolen by the hosts | p50; p99 wait, ms | Echo's p99 |
| --- | --- | --: | --: | --- | --: |
| 150, 4, 3 | 5M/s, shuffled | 0.57M | 2.7 | 72; 333 | 19 |
| 1,000, 66, 6 | 33M/s, shuffled, for 5 minutes | 0.53M | 11 | 190; 1,055 | 181 |
| 150, 41, 12 | 50M/s, half shuffled, for 15 minutes with failures | 1.07M | 9.5 | 146; 1,962 | 1,451 |
| Its last 80 s, with 143, 40, 10 | | 1.48M | 7.6 | 105; 202 | 74 |

All kept their rates, and samples of 158M, 264M and 1.06G points read back right. The waits miss the aims, which were a p99 of 200 ms on 1,000 nodes and 100 ms at 50M/s.
The first two costs are of two minutes, from 4.5 minutes after the first write.

Waits at 50M/s leave out the failures. That run's first 11 minutes had `--coalesce 5ms`, which flooded the tunnels; its end had the default, and had lost its two slowest machines.
With only 16 log nodes, far below [the rule](../docs/sizing.md), the 1,000 nodes fell behind at about 25M/s and then stalled.
Another record has the method for [50M points/s](ten-times.md).

## The attempt that collapsed

The first attempt had only the 16 log nodes, each with 75 replicas and 15,000 regions. That is far outside [the sizing rule](../docs/sizing.md), which asks for
100 or more. We had guessed that bytes were what mattered, and that a small topic budget would keep the index small.

| Points/s | p50 wait | What the log did |
| --: | --: | --- |
| 17M | 0.2 s | |
| 21M to 25M | 0.2 to 1.5 s | Disk writes took 60 to 80 ms on one node after another. Each was set aside, and its topics went to the others |
| 29M | 2 s | Every node spent 9 to 16% of its time in collections |
| 33M | 17 to 24 s | Followers fell back on snapshots, and leaders lost their quorums. We ended the run, unchecked |

After three minutes one node's heap held 2.7M extents, dead ones included. The index has one for each region in each segment, so it grows with the square of a
node's regions. The second attempt spread the log over 66 nodes and 41 disks. Collections then took up to 2% of a node's time, and no node was set aside.
It changed both at once, so we do not know whether disks or heaps mattered more. An overloaded log does not slow down gently: setting a node aside
moves its load to nodes that have none to spare.

## The log's mixed collections

The 150-node p99 is ours, and not the machines'. Its four log nodes held up to 60 replicas each, and about every 50 s one of them ran mixed
collections back to back, of 100 to 180 ms. Between those, the p99 was 120 to 155 ms. Both large attempts therefore ran log nodes with
`-XX:G1MixedGCCountTarget=64 -XX:G1OldCSetRegionThresholdPercent=1`, and in the 30 s that we read of the first, at 75 replicas, the longest pause was 74 ms.
But the newer build also refines concurrently on log nodes, so the options' own gain is not known, and they are not defaults.

## Not run

Faults or queries at this size, merges, a machine for each node, and both sizes on one commit. Nor hours of moves: 4,402 leave most nodes
writing one or two topics, and the cost should rise as they come to write to every log leader.
