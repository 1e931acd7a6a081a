# The tail at the peak

## Problem

At 30M series and 5M points/s on one machine, the p99 wait was 27 to 104 ms against a target of 25,
and the longest wait around a move had a p99 of 91 to 165 ms against 50. On 150 nodes the p99 was
139 ms against 100.

The standing explanation was page faults in collections ([the cost of a part](cost-of-a-part.md)).
They were real, but heaps were already touched at start in these runs, and the tail stayed.
Percentiles alone could not say more, so the generator got `--trace`, which saves every wait by the wall
clock. We laid that beside every process's safepoint log.

Figures below are single runs of 40 to 50 s, with the store's 14 processes on 11 cores of a machine that
had other work: good for choosing the next step. There were ten moves a second, unless said otherwise.
[The benchmarks](benchmarks-at-24-regions.md#the-whole-peak) have the alternating runs on a quiet machine.

## Every region flushed at once

Of 3,497 waits over 25 ms, 2,980 lay in two episodes 29 s apart, the time that the topic took to fill its
budget. All regions had begun together, so all had entries in the oldest segment, and the log asked all
192 to flush in one message. Eight nodes each started four flush threads, and young collections grew from
6 ms to between 20 and 90. Having flushed together, the regions came due together again.

| Option | |
| --- | --- |
| One flush at a time on each storage node | Not built. It would spread the work over 3 s of the 29, and the node cannot know how urgent the log's need is |
| A fixed threshold for each region, from 50 to 100% of the budget | Not built. A third more flushes for good, and at this size a flush is mostly the cost of its keys |
| A rota in the log's leader: each region as late as a steady pace allows (43e62c2) | Kept. Only the first round is early, and later ones come at 92% of the budget |

| | p90 | p99 | Worst wait around a move, p99 | Points per CPU-second |
| --- | --: | --: | --: | --: |
| Before | 259 ms | 1,076 ms | 1,355 ms | 1.38M |
| With the rota | 21 ms | 47 ms | 81 ms | 1.59M |

On 32 cores the same storm had been mild enough to pass for noise. Eleven made it plain.

`--flush-age` had the same flaw, for clusters too slow to fill a budget, so each region now uses its own
share of it. The rota's test also found that dead segments, waiting to be deleted, counted toward the
budget and set off needless flushes.

## Stragglers waited out the interval

The obvious next step was a shorter tick, and it was wrong: `--coalesce 5ms` raised the median from 15 to
17 ms and cost 17% in points per CPU-second. ZGC with that and a 2 ms sync interval removed all pauses, but gave a p99 of
28 ms at a cost of 24%.

A trace of every message across the processes showed why. An undisturbed tick took 6.5 ms from the
gateway and back. But a node that was applying a 1 MiB page of a move's replay sent its append 2 ms
late, missed the group commit, and waited out the rest of the log's 4 ms interval, on the leader and
again on the followers. A shuffled request waits for the slowest node, so one straggler delays them all.

Two changes (1e3cb31), not measured apart: the log may save up one unused sync, which keeps its mean rate
the same, and replay pages are 256 KiB.

| | p50 | p99 | Worst wait around a move, p99 | Points per CPU-second |
| --- | --: | --: | --: | --: |
| Ten moves a second | 15 ms | 26 ms | 45 ms | 1.55M |
| One move a second | 12 ms | 20 ms | 47 ms, of 41 moves | 2.30M |

The second row also explains why the peak had seemed to cost twice as much a point as 3M series do. Ten
moves a second among 192 regions replay several times as many bytes as clients write.

## On 150 nodes

The same trace, on 150 storage processes crowded onto 26 machines of two cores, with the rota in place.
Each row is one run of 40 to 120 s, so only large differences mean anything.

| Guess | Tried | p99 of the shuffled senders | Cores |
| --- | --- | --: | --: |
| | Defaults | 112 to 123 ms | 14.7 |
| Young collections, which took 20 to 60 ms on these cores | Let G1 shrink the young generation. Median pause 5 ms | 123 to 128 ms | 15.4 |
| The 40 ms tick | That, and `--coalesce 5ms` | 107 to 111 ms | 17.9 |
| Cold compilers | The same JVMs, minutes later, at the default tick | 184 to 187 ms | 12.3 |
| The machines stall | A sleeper and a pinger on each | 166 to 174 ms, with no stall seen | |

None was the cause. The slow requests came in episodes of about a second, in which many machines
collected at once. The controller's log matched some episodes, and we inferred the rest:

- **The balancer ran each round flat out**, up to 800 moves in ten seconds. It now starts 20 a second
  at this size (4a6c48d).
- **Only a topic's leader gave flush turns.** A log node's topics share one journal, so the fullest of them
  sets the horizon for all. On a follower that could be a topic which the leader did not hold, and
  it then asked for the regions of a dozen topics at once. Every replica now gives turns (6d3b8df).

[The next run](separate-machines.md) had both changes, and also less crowded machines, so it does not
say how much each gave. The shrinkable young generation was kept too: a shuffled request meets the pauses of
all 150 nodes.

## An hour

An hour at the peak, on a busy machine, had no episode like the first, through 3,559 compactions. Reading its
17.8G points back took 41 minutes, at a ninth of the speed of a short run. Thread dumps showed scans writing to the disk
cache, which we had cut to 256 MiB a node for 18 GB of files. An export of one zone needs a little of every file,
and a miss fetches 1 MiB. We left that.
