# What heavy work still cost its neighbours

[The first table](floods-and-new-leaders.md#every-row-beside-040) left five misses. All runs here had the cluster on four cores of a virtual machine whose other cores
were saturated, so equal runs differ by half. For each slow request we took every thread's run time and wait for a core (`schedstat`, every 30 ms) and the collectors' pauses.
Waits are the p99 of the small writer and reader, in ms.

## Sixteen JSON exports

The gateway stood still for 25 ms of every 42. Each export kept up to 16 pages and its scans' windows waiting, so half of the young generation survived. It was promoted to memory
that had never been touched, G1 answered the long pause by shrinking the young generation to 16 MiB, and then still more survived.

| Change | Waits in a cluster's first such burst | The collectors' CPU |
| --- | --- | --: |
| None | 116/191 | |
| Streams share one allowance of pages and scans | 75/136, 85/122 | 7.9 s |
| And a gateway's young generation stays at 128 MiB | 100/84, 78/195 | 1.7 s |

The 85/122 and the 7.9 s also had the longer time slices described below. The second change showed in CPU, and not clearly in waits. The 195 was one read at the very start, which met a storage node's pause of 121 ms. Later bursts gave 66/61, and without the second change 62/82 and 26/40.

## OTLP on a new cluster

HTTP threads parsed any body under 1 MiB themselves, which takes 2 ms compiled and far longer interpreted. One of over 64 KiB now goes to the pool until its kind's measured
speed predicts under 10 ms. The first 10 s went from 403/417 to 197/422, 328/491, 210/184 and 165/344: better for writes, and no cure.

The slowest requests all fall in the first 1.1 s. In the worst, of 550 ms, the four cores were 99% busy: 35% in the nine nodes' compilers, and 32% in the gateway's uncompiled parser.
The loops waited for a core twice as long as they ran. The same cluster's very first requests take 300 to 480 ms with no load at all.

The next 10 s went from 120/130 to 89/80, 112/82, 89/70 and 87/81. Compilers still take a quarter of the cores then. An HTTP thread may parse for 35 ms in 50, and a small write can wait for that twice.
We did not shorten it, since that would hand more of the main job's requests to the pool.

**Longer time slices for bulk threads lost.** With `sched_setattr` giving parsers, flushes and compilers 20 ms, so that a waking loop would preempt them, turns on one cluster gave 72/67 and 85/55 against 88/66 and 80/55.

## A flooded region's move

Not changed: 30/127 and 64/123. In the traced run the move took 52 ms and left nothing to replay. The one slow read, of 183 ms, met the new leader's first flush and first read of a file.
The four cores were 96% busy: 32% in compilers, and 38% in that flush and fetch. We take it for code that the node had never run, but did not try a second move to the same node.

## Replays beside a flooded one

Leaders' replays took pages in turn until 78% of the buffer, so regions that would have fitted stopped along with the flooded one. A replay that is estimated at over an eighth of the buffer now leaves room for the smaller ones.
`ReplayTest` builds the case. In 16 seeds of `FloodTest`'s cluster it changed nothing: the other regions' reads already took under 40 ms, and only reads that need the flooded region waited, 6 to 8 s.
That sweep added a reader. With the change and without, one seed ended early because a light writer waited 0.54 s, and in another a move was declined for lack of room.

Letting the flooded region replay into the readers' allowance would end its wait too. It was not built, since `--write-buffer` would no longer be a bound.

## Erasures and rules

A scan read each key a second time to look it up among the erasures. A file now keeps a bit for each key that they spare, so only the first scan does. Remote write, OTLP and imports tried the rules for each
late sample, and now do once for each run of points with one key. An expression that begins with `(?i)` now has required letters. `ScanWorkTest` and `ExpiryTest` count the look-ups.

[The last table](#every-run) has the turns. Two misses remain. Each was run once more on 7ec246d, under the flight recorder:

- A back-fill under 64 rules took 16, 27 and 2% longer, for 35, 45 and 0% more CPU. Each turn sets or removes all 64 just before it is timed, so that includes the work of the change.
  The recorded turns took 15% and 6% longer and 14% less, for 29% and 26% more CPU and 31% less. Rules and expiry were 4.7 to 6.8% of the gateway's and storage nodes' Java samples, and under 1% without rules.
  So matching is not the rest of the difference. That is outside Java code, or the machine's noise.
- The first look-ups after 10,000 erasures held the small reader for 1 s. The benchmark used to send them only after seconds of other reads had built the indexes.
  Recorded, it was 0.86 s. `VanishedLabels.find`, which decides whether a name has any series left, was 78% of the storage nodes' samples. It runs as a region's listing opens, so it is not sliced, and over half of the samples were
  on the short scans' threads. 19% was each region building its own index of the same 10,000 selectors, and other scans waited up to 190 ms for those. The next steps are to slice that search, and to share one index among a node's regions.

## Every run

    CLUSTER_CORES=0-3 taskset -c 4-5 tools/bench/neighbours .

A small writer and a one-device reader each send a request every 20 ms beside heavy work, and the requests that were due during a stall count too.
They normally see a p99 of 15 to 50 ms. Each figure is one run, with **the whole cluster on four cores of a busy AMD EPYC**, and its clients on two others.
Neither small client was ever refused. The aim is 100 ms, and the figures in bold miss it.

| Beside | Write p99, ms | Read p99, ms | The heavy work |
| --- | --: | --: | --- |
| A flood of the writer's region | 34, 31, 31 | 38, 37, 28 | Goes at the store's pace |
| The 10 s in which it is moved | 80, 30, 64 | **149, 127, 123** | The same |
| The 15 s in which its leader is killed | 19, 33, 24 | 53, **179**, 22 | The same |
| 300 sums over 1M series, as the cluster's first storm | 23 | 35 | All finish, in 36 s |
| Then 700 | 14 | 20 | All finish, in 84 s |
| The first 20 look-ups after 10,000 meters are erased | 80, 41 | **985, 860** | All finish, in 3 and 1.6 s |
| 600 erasures of one meter | 32 | 64 | All are taken, in 47 s |
| A back-fill under 64 rules with regular expressions | 25, 29, 26 | 32, 28, 25 | 2.6 to 3.2M points/s |
| A sender over its limit on new series | 64 | 51 | Its known series are stored |
| 30 sites that each upload for 3 s | 55 | 77 | No split, and 5 moves |
| 16 Parquet exports of 20M points | 27, 23 | 35, 25 | All finish, in 9.2 and 6.0 s. One takes 1.3 and 0.7 s, and 0.9 and 0.8 as JSON |
| 16 JSON exports of the same | 100, 78, 41 | 84, **195**, 76 | All finish, in 6 to 11 s |
| 32 OTLP senders, as a new cluster's first 10 s of load | **165, 126** | **344, 214** | 1.6M and 3.1M points/s |
| Their next 10 s | 87, 85 | 81, 63 | 2.8M and 3.5M points/s, and 3.8M and 5.1M by remote write |

The slow requests beside the move and the new cluster come while compilers take a third of the cores, and the rest is full.

What pending erasures and rules add, in three turns with and without them after a warm-up. The aim is at most a fifth.

| Work | Time | The cluster's CPU |
| --- | --- | --- |
| A sum over 1M series, with 10,000 erasures | **+39%**, -23%, -9% | **+35%**, -17%, +7% |
| Metric names, with the same: 4 ms | -33%, +1%, -4% | |
| A back-fill, under 64 rules | +16%, **+27%**, +2% | **+35%, +45%**, 0% |
| A count of all, under the same | -41%, +13%, -1% | -41%, **+22%**, -20% |
| Metric names, under the same: 3 ms | **+83%, +46%**, -5% | |
