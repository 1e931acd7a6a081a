# Benchmarks of the first write path

These were the published figures up to 0.3.0: acknowledged points for each second of CPU time, mostly on three
storage nodes and 24 regions. That shape hid [the cost of the real one](measuring-the-full-shape.md). The scripts
`sitting` and `table` are in commit cef97f5, and `baseline` is commit e15cfd5.

## Ingest

Millions of points per CPU-second with 3M series of ten fields a line: the median of three rounds, and their range.

| Workload | Skerry | `baseline` | QuestDB, sync | QuestDB, no sync | VictoriaMetrics |
| --- | --- | --- | --- | --- | --- |
| Grouped, 1,000 lines | **3.91** (3.53–4.13) | 3.21 (2.75–3.47) | 0.44 (0.44–0.52) | 2.20 (1.50–2.35) | 0.38 (0.29–0.40) |
| Shuffled, 1,000 lines | **3.12** (2.44–3.34) | 2.70 (2.01–2.88) | 0.30 (0.27–0.30) | 1.65 (1.06–1.77) | 0.25 (0.14–0.28) |
| Grouped, 100 lines | **3.24** (3.12–3.59) | 2.71 (2.53–2.95) | 0.090 (0.089–0.096) | 1.41 (1.35–1.69) | 0.25 (0.25–0.27) |
| Shuffled, 100 lines | **2.63** (2.50–2.80) | 2.43 (2.34–2.46) | 0.040 (0.038–0.044) | 1.26 (1.26–1.30) | 0.22 (0.21–0.29) |
| Remote write, shuffled, 2,000 samples | **0.57** (0.57–0.58) | 0.42 (0.41–0.42) | – | – | 0.21 (0.20–0.23) |
| New series (6M, one point each) | **3.03** (2.70–3.45) | 2.28 (2.11–2.42) | – | 1.24 (1.02–1.46) | 0.028 (0.027–0.030) |

QuestDB takes no remote write, and its sync mode was not given new series.

| Target | Skerry's median over the peer's | |
| --- | --- | --- |
| Line protocol: 4 times VictoriaMetrics | 10 to 13 | Met |
| Line protocol: twice QuestDB with sync | 8.8 to 66 | Met |
| Line protocol: twice QuestDB without sync | 1.8 and 1.9 with 1,000 lines; 2.3 and 2.1 with 100 | **Missed** with 1,000 lines |
| Remote write: twice VictoriaMetrics | 2.7 | Met |
| New series: 5 times VictoriaMetrics | 108 | Met |
| A p99 wait of at most 100 ms meanwhile | | **Missed** in 4 of these 18 runs on six cores, [listed below](#skerrys-runs). Met in all 12 runs of the next table |

With twelve cores for a store and two stores at a time, at commit dbe4e19, in three rounds that alternated the stores. The
method is otherwise the same, and each of Skerry's runs made over 200 files by flushes and 24 or more by compaction.

| Workload | Skerry | Its p99 wait in each round, ms | QuestDB, no sync | Ratio |
| --- | --- | --- | --- | --: |
| Grouped, 1,000 lines | 3.91 (3.89–4.07) | 28, 27, 26 | 2.05 (1.96–2.23) | 1.90 |
| Shuffled, 1,000 lines | 3.26 (3.25–3.58) | 33, 40, 27 | 1.66 (1.40–1.87) | 1.97 |
| Grouped, 100 lines | 3.30 (3.28–3.49) | 98, 30, 26 | 1.40 (1.33–1.68) | 2.35 |
| Shuffled, 100 lines | 2.84 (2.76–3.12) | 31, 65, 27 | 1.04 (0.96–1.13) | 2.74 |

## Other shapes

| Workload | Skerry | QuestDB, no sync | VictoriaMetrics |
| --- | --- | --- | --- |
| Grouped, 1,000 lines, gzip | **3.87** (3.59–3.97) | 1.27 (1.23–1.50) | 0.37 (0.33–0.40) |
| 250 fields a line | **8.65** (8.13–8.94) | 4.72 (3.30–4.81)¹ | 0.35 (0.29–0.37) |
| Back-fill of 10,000 series | **5.18** (5.14–5.43) | 2.84 (2.40–3.03) | 0.82 (0.76–0.85) |
| One field a line | **0.35** (0.32–0.37) | 0.38 (0.37–0.43) | 0.27 (0.21–0.28) |
| One line a request | **0.16** (0.14–0.17) | 0.058 (0.028–0.074) | 0.11 (0.06–0.11) |

¹ QuestDB failed the row count in all three rounds, with under 0.1% of the rows readable. The cause was not found, and
the figure may leave out work.

One-field lines are the weakest shape: each point brings a whole key, and QuestDB is ahead. Remote write is costly for the
same reason. With single lines, the largest cost is the kernel's sending of answers.

## Method

```sh
export SKERRY_JAVA_OPTS=-XX:+AlwaysPreTouch   # as nodes that are started by themselves do
git worktree add ../baseline e15cfd5
for round in 1 2 3; do for half in 1 2; do tools/bench/sitting $round $half "$PWD/../baseline"; done; done   # 50 minutes
tools/bench/table skerry,victoria-metrics gzip      # or some cells alone
```

| | |
| --- | --- |
| Machine | A virtual machine with 32 AMD EPYC cores and one disk, in four lanes: six cores for a store and two for its generator. Four stores ran at a time, and moved on by a lane each round. Stores that do not sync kept their data in memory |
| Data | New in each round, and the same stream for every store, which gets as far as its speed takes it |
| CPU time | From the end of a warm-up until the store has flushed and gone idle |
| Skerry | Commit ea8d7ea, with the defaults of `skerry up` but for `--write-buffer 192MiB`, which brings compaction sooner. An open loop after 10 to 20 s of warm-up, and a region moving every second. Every point was read back |
| `baseline` | The same. Its p99 wait was 90 to 1,405 ms, and under 100 ms in one run of 15 (new series aside) |
| QuestDB 9.3.4 | Flat out on 32 connections for 10 to 20 s, after as long a warm-up. Fresh tables for each workload, with its spinning worker pools cut down. Sync mode deduplicates. Only its row count is checked |
| VictoriaMetrics 1.79.5 | Single node, flat out on 32 connections for 15 to 25 s, after 35 s in which it creates the series. It acknowledges from memory. Every point was read back |

Read the ratios with care:

- They are costs, not top speeds. Without sync, QuestDB took 6M to 14M points/s in the first four rows. Peers were held to no p99.
- The lanes share caches and a disk. QuestDB's sync mode waits on that disk with spinning threads, and has
  reached 0.81M in the first row on another host. Without sync it has reached 2.70M there.
- Skerry's long runs merge each region's files about once. Later merges, and the denser coding when a day ends, are not in them.

### Skerry's runs

There are 24 regions, and each run ends with a flush of them all. The host took CPU time from the machine in round 1's first
half and round 3's second, which hold five of the seven waits over 100 ms.

| `tools/bench/table skerry …` | Points a second | Files flushed | Files from compaction | p99 wait in each round, ms |
| --- | --- | --: | --: | --- |
| `grouped-1000` | 8M for 90 s | 215–217 | 24–26 | 74, 63, 62 |
| `shuffled-1000` | 8M for 90 s | 212–221 | 26–27 | **178**, 80, 81 |
| `grouped-100` | 7M for 100 s | 213–214 | 24–27 | 82, 73, 93 |
| `shuffled-100` | 7M for 100 s | 209–213 | 24–29 | 68, **115**, **173** |
| `remote-write` | 1.2M for 112 s | 323–327 | 25–35 | 38, 36, 39 |
| `new-series` | flat out for under 1 s | 24 | 0 | **102**, 53, 48 |
| `gzip` | 6M for 25 s | 57–58 | 0 | **117**, 93, **179** |
| `wide-rows` | 16M for 25 s | 78–80 | 0 | 68, 75, 64 |
| `back-fill` | 10M for 25 s | 72–73 | 0 | 34, 38, 59 |
| `one-field` | 1M for 25 s | 137–140 | 21–24 | 71, 58, 72 |
| `single-line` | 0.2M for 25 s | 24 | 0 | 73, 65, **633** |

## The whole peak

30M series at 5M points/s, shuffled, with 3% of lines to one hot region, on 8 storage nodes with 1 GiB
buffers and one quiet 32-core machine. After a warm-up come 60 s with a move a second, 1,000 moves at ten a
second, and two kills. No client saw an error.

    SKERRY_JAVA_OPTS=-XX:+AlwaysPreTouch mvn -Dquick -pl testing/system-tests -am package -Dtest=PeakBenchmark

| Measure | Target | One run at 61e3349 | Three runs at 1e3cb31 | Release 0.1.0, alternating with those |
| --- | --- | --: | --: | --: |
| Wait with a move a second, p99 | 25 ms | **17 ms** | 22 to 24 ms | 53 to 106 ms |
| Wait with ten, p99 | | 18 ms | 22 to 24 ms | 42 to 74 ms |
| Longest wait of any write around each of the 1,000 moves, p99 | 50 ms | **26 ms** | 36 to 40 ms | 86 to 112 ms |
| The same, worst | 1 s | **110 ms** | 45 to 68 ms | 106 to 228 ms |
| Pause that the cluster reports, p99 | | 4 ms | 6 ms | 10 to 25 ms |
| Longest wait when a storage node is killed | 2 s | **95 ms** | 84 to 104 ms | |
| And when the log's leader is | 2 s | **86 ms** | 94 to 107 ms | |
| Live heap with buffers flushed, bytes a series | 100 | **13** | 11 to 13 | |
| Points read back | | All 1.1G | Unchecked | Unchecked |

The first run was on another machine of the same kind. The read-backs at 1e3cb31 broke off, probably on
the hot region's series, which were longer than an export could then hold; those of 0.1.0 were not tried.
In the warm-up, while the JVMs compile, the p99 is 0.4 to 0.8 s.

**An hour at this load** with a move a second, at commit 41fab92, had no failover, no election and no client error, and all
17.8G distinct points read back. It made 26,866 files by flushes and 3,559 by compaction, at 2.41M points per CPU-second. The store had 12
cores of a machine that was busy with other work. The p99 wait was 27 ms, ranging from 19 to 93 ms by five minutes, and the worst was 317 ms.

```sh
bin/skerry up --dir D --storage 8 --regions 192 --write-buffer 1GiB --cache 256MiB --deletion-delay 1m
bin/skerry bench --cluster D --series 30M --rate 5M --shuffled --hot-percent 3 --moves-per-second 1 --warmup 30s --duration 1h
```
