# The write path of 0.7.0 beside 0.6.0

The aims at the full shape were 1.5 times 0.6.0's points per CPU-second for remote write, at a p99 of 80 ms, and 1.25 times for grouped and shuffled lines, at 50 and 80 ms.
[The next section](#each-run) has the method and each run. These are the medians of three runs, with 0.6.0 first and 4769d466 second.

| | Remote write | Lines by site | Shuffled lines |
| --- | --- | --- | --- |
| Gain while writing | 1.58 | 1.31 | 1.50 |
| Gain with the last flush | 1.51 | 1.29 | 1.37 |
| p50, ms | 85; 55 | 33; 29 | 41; 43 |
| p90, ms | 158; 73 | 45; 41 | 54; 60 |
| p99, ms | 315; 190 | 50; 46 | 69; 68 |
| Gateways' cores | 2.98; 3.06 | 1.02; 1.18 | 0.81; 0.75 |
| Log nodes' cores, on 14 and on 6 nodes | 2.80; 1.58 | 1.71; 0.69 | 1.69; 0.73 |
| Storage nodes' cores | 11.45; 5.90 | 3.39; 2.73 | 3.55; 2.57 |
| Their loops, in the middle 10 s | 3.42; 2.97 | 2.24; 2.30 | 2.14; 2.21 |
| Their C2 compilers, in the same | 2.58; 0.80 | 0.79; 0.19 | 1.38; 0.22 |

The aims for cost are met in these runs, and so are those for lines' waits. Remote write's p99 is not: it was 408, 98 and 190 ms. Nearly all of its slowest requests came in the last four of the 20 s.
A slice later showed [the first flushes](first-flushes.md) to cause such a tail. The machine waited 113, 4 and 6 s for its host's cores in those runs, and 35, 135 and 7 s in 0.6.0's.

**Much of the gain is compiling, which ends.** For lines, the storage loops and the gateways cost about what they did, and the log saves a core. With the storage nodes' C2 threads left out of both sides,
the gains are about 1.2 for both kinds of line. After five minutes of warm-up, and with no reads, 0.6.0 has done 0.28M by remote write, against 0.17M here. The two were not compared that warm.

**Memory is worse:** 62 to 65 GiB against 42 to 47. It is the sum of each process's peak, so it counts the shared AOT cache once for each process.

## Each run

These runs have one kind of sender at a time, on 150 storage nodes, 3 gateways, 12,000 regions partitioned by site, and 30M series. Each second has ten moves to random nodes and 33 reads that name a site.
0.6.0 has the 14 log nodes that it needs, and 4769d466, shortly before 0.7.0, has 6. They took turns on a machine that ran nothing else.

```sh
git worktree add ../0.6.0 d1346d9f && bin/skerry train
for round in 1 2 3; do for checkout in ../0.6.0 .; do
  tools/bench/full-shape $checkout remote-write:65:20 site:20:20 shuffled:20:20    # 5 minutes, 65 GiB
done; done
```

A run starts a new cluster and sends the three traffics in turn. Each is measured for 20 s, after 65 s of warm-up for the first and 20 s for the others.

| Traffic | | While writing | With the last flush | p99 wait, ms | Move pause p99, ms | GiB resident |
| --- | --- | --- | --- | --- | --- | --- |
| Remote write sharded by series, 3M/s | 4769d466 | **0.27, 0.29, 0.27** | 0.20, 0.22, 0.21 | 408, 98, 190 | 30, 17, 25 | 62 to 63 |
| | 0.6.0 | 0.16, 0.19, 0.17 | 0.13, 0.15, 0.14 | 336, 315, 242 | 37, 36, 35 | 42 to 44 |
| Line protocol by site, 5M/s | 4769d466 | **1.06, 1.08, 1.05** | 0.65, 0.67, 0.65 | 47, 46, 46 | 14, 13, 13 | 63 to 64 |
| | 0.6.0 | 0.78, 0.81, 0.81 | 0.52, 0.51, 0.50 | 50, 49, 50 | 18, 17, 19 | 45 to 47 |
| Shuffled and gzipped, 2.3M/s with bursts to 5M/s | 4769d466 | **0.55, 0.56, 0.56** | 0.36, 0.35, 0.35 | 73, 68, 68 | 15, 19, 15 | 64 to 65 |
| | 0.6.0 | 0.39, 0.37, 0.37 | 0.27, 0.25, 0.25 | 69, 73, 68 | 21, 22, 22 | 45 to 47 |

**A CPU-second writes 1.3 to 1.6 times as much as in 0.6.0, in two fifths more memory. Remote write's p99 misses its aim of 80 ms in every run.**
No write was refused and no query failed. Samples of 13M to 38M points read back right after each traffic.

The runs are short, so compilers are still at work, 0.6.0's most of all, and the gain after a long warm-up is likely smaller. The last flush, whose share the measured time is charged, has few points for each series.
No files were compacted.

## Inputs that the standard benchmark hides

These ran on a slice of 12 storage nodes, 3 log nodes, one gateway and 960 regions. It took 240,000 samples/s of 2.4M series by remote write, with a move and three reads a second.
The cluster and the generator had six cores of a busy machine, and seconds 45 to 65 were measured. The releases took turns, but only once or twice. No write was refused, and samples read back right.

| Input | | M per CPU-second | p50, ms | p99, ms | GiB |
| --- | --- | --- | --- | --- | --- |
| A long key for each series: `--fields 1 --labels 15` | c7e7d557 | 0.17, 0.26 | 38, 27 | 253, 56 | 9.0, 8.0 |
| | 0.6.0 | 0.08, 0.09 | 20, 19 | 134, 86 | 18.8, 17.3 |
| A second sender of 1,200 new series a second, the slice's share of 15,000 | c7e7d557 | 0.35 | 21 | 38 | 6.8 |
| | 0.6.0 | 0.19 | 11 | 21 | 4.1 |
| 12 gateways | c7e7d557 | 0.15, 0.16 | 7, 8 | 25, 32 | 14.9, 15.1 |
| | 0.6.0 | 0.12, 0.09 | 9; 1,207 | 52; 2,314 | 8.6, 8.4 |

Each costs less CPU. With one gateway the median wait is 8 to 18 ms longer, most likely from the [longer ticks](where-a-write-waits.md) at this size. 0.6.0's slow run with 12 gateways was not looked into.

`tools/bench/gateway-restart` killed the only gateway at 1M samples/s. In one pair of runs, the longest wait was 2.5 s against 0.6.0's 2.0, and the median was normal after 5 s against 3.
A second run of 0.6.0, which was slow even before the kill, reached 4.6 s. [Two other pairs](where-a-write-waits.md#a-restart-and-many-gateways) went one each way, so a restart is not shown to be quicker or slower.

## Earlier releases at the full shape

These runs have one kind of sender at a time, and light reads that each name a site. 150 storage nodes, 14 log nodes, 3 gateways, 12,000 regions partitioned by site, and 30M series, with ten moves to random nodes and 33
queries a second. Each run is a new cluster on a machine that runs nothing else, measured for two minutes after five of warm-up.
Runs of commits shortly before 0.5.0 alternated with runs of 0.4.0. Gzipped lines cost [4 to 19% more CPU](write-path-cost-of-0.6.0.md) in 0.6.0.

| Traffic | | While writing | With the last flush | p99 wait, ms | Move pause p99, ms | GiB resident |
| --- | --- | --- | --- | --- | --- | --- |
| Line protocol by site, 5M/s | 04b67c2 | **0.90, 0.86, 0.93** | 0.84, 0.80, 0.86 | 52, 56, 51 | 19, 20, 19 | 40 |
| | 0.4.0 | 0.82, 0.90, 0.88 | 0.76, 0.82, 0.81 | 52, 51, 53 | 21, 21, 22 | 48 to 54 |
| Shuffled and gzipped, 2.3M/s with bursts to 5M/s | 84ba9d8 | **0.40, 0.37, 0.28**¹ | 0.37, 0.34, 0.26 | 71, 109, 156 | 22, 25, 32 | 36 |
| | 0.4.0 | 0.34, 0.35, 0.37 | 0.31, 0.32, 0.34 | 116, 79, 68 | 25, 23, 24 | 45 to 46 |
| Remote write sharded by series, 3M/s | e7743b2 | **0.31**¹, **0.32, 0.31** | 0.30, 0.30, 0.29 | 153, 134, 153 | 27, 23, 29 | 54 to 56 |
| | 0.4.0 | 0.25, 0.23¹, 0.26 | 0.25, 0.22, 0.25 | 161, 335, 114 | 35, 43, 26 | 91 to 102 |

¹ The machine waited 460 s (shuffled), 1,890 s and 2,600 s (remote write) for its host's cores, against at most 230 s in the other runs.

No write was refused and no query failed. Samples of 134M to 312M points read back right after each run. All regions were flushed at the end,
and the measured time was charged its share. Compaction is barely in these figures: the shuffled and remote write runs, which counted files, compacted none.

**Line protocol costs what it did in 0.4.0, within the runs' spread. Remote write gains a fifth, but its p99 is over the aim of 100 ms, as is that of two shuffled runs.**
Line protocol's waits include the generator's own pauses, of 0.1 to 0.5 s once or twice a run. It made none in the remote write runs. The journal has [what sets the tail](flat-ticks.md#the-tail).

Line protocol by site also ran once by itself for 25 minutes, at commit 4995bbb. Its last two minutes did **1.06M** points per CPU-second, or 1.03M
with the last flush, at a p99 of 48 ms and 50 GiB. A sample of 1.1G points read back right.

```sh
git worktree add ../0.4.0 4e737f9
for traffic in site shuffled remote-write; do for round in 1 2 3; do for checkout in ../0.4.0 .; do
  tools/bench/full-shape $checkout $traffic    # 8 minutes, up to 102 GiB
done; done; done
tools/bench/full-shape . site:1380:120
```

## A small cluster on six cores

Three storage nodes and 24 regions on six cores, with 3M series and a move a second. Each store is driven flat out on 32 connections,
and its CPU time counts until it has flushed.

Remote write sharded by series ran at commit 75c7a31 on a machine of eight cores, for 40 s after 70 s of warm-up. The stores took turns, and samples read back right.

| | Skerry | 0.4.0 | VictoriaMetrics 1.79.5 |
| --- | --- | --- | --- |
| M points per CPU-second | **0.55, 0.50, 0.53** | 0.45, 0.50, 0.51 | 0.27, 0.24, 0.22 |
| M points/s | 2.0, 1.8, 2.0 | 1.5, 1.6, 1.6 | 1.5, 1.4, 1.3 |
| p99 wait, ms | 99, 106, 92 | 135, 123, 105 | 220, 234, 207 |

```sh
STORE_CPUS=0-5 LOAD_CPUS=6-7 tools/bench/side-by-side ../0.4.0,skerry,victoria-metrics --shuffled --remote-write \
  --series 3M --seed $round --check-sites 100 --warmup 70s --duration 40s
```

Line protocol was last compared with a peer at commit 03a82cf, shortly before 0.4.0, for 12 s after as long a warm-up.

| Traffic | Skerry | Its p99 wait, ms | QuestDB 9.3.4, no sync |
| --- | --- | --- | --- |
| Grouped lines of ten fields | **4.8, 5.7, 5.8** | 44, 38, 41 | 1.4, 2.0, 2.0 |
| Shuffled and gzipped | **2.3, 3.0, 2.9** | 76, 45, 47 | 1.1, 1.3, 1.3 |
| One field a line | **0.32, 0.51, 0.49** | 260, 154, 121 | 0.33, 0.43, 0.42 |

These are costs, not top speeds. QuestDB ran at the same time on six other cores, with its data in memory and its spinning
worker pools cut down. Skerry's points were checked by sample, and QuestDB's by row count.

With 12,000 regions these three nodes do [a quarter to a third as much](flat-ticks.md#a-flood-of-a-few-nodes).

```sh
for round in 1 2 3; do DURATION=12 tools/bench/small-cluster . $round; done
```

It needs Linux, `curl` and Debian's `victoria-metrics`, and fetches QuestDB from Maven Central. So does
`tools/bench/side-by-side STORES OPTIONS`, which runs any workload against each store in turn.

## The top rate before

The manual has [the present figures](../docs/benchmarks.md#a-small-cluster).

On 24 cores of a quiet machine, with `STORE_CPUS=0-23 LOAD_CPUS=24-31`, 7ec246d ran for 25 s after 40 s of warm-up. The runs with `--connections 256` came afterwards.
Skerry used under 7 cores and the peer about 20, so Skerry cost a third as much but had the lower top rate.

| | Skerry | With 256 connections | VictoriaMetrics 1.79.5 |
| --- | --- | --- | --- |
| M points per CPU-second | 0.90, 1.01, 0.94 | 0.79, 0.76, 0.81 | 0.31, 0.29, 0.25 |
| M points/s | 3.2, 3.5, 3.3 | 5.1, 4.7, 5.3 | 7.2, 6.1, 5.8 |
| p99 wait, ms | 65, 49, 56 | 165, 231, 177 | 44, 67, 83 |
