# Figures of 0.8.0 and before

The manual had these until 0.9.0. The machine was virtual, with 32 AMD EPYC cores and one disk, and the peer was VictoriaMetrics 1.79.5.
Figures that are separated by commas are successive runs. [The manual](../docs/benchmarks.md) has those of today.

## Years of history

These commands load meter readings into `DIR`, and time reads of the last year:

```sh
tools/bench/history warm DIR --meters 1000 --flush-days 3    # 28 months, 245M points, 4 minutes
tools/bench/history peer DIR --meters 1000
tools/bench/history cold DIR --meters 8000 --months 16 --flush-days 10
```

A meter sends three fields every 15 minutes, and some readings are lost, late or corrected. A site has 50 meters on average, and a zone is a tenth of the sites.
Every value of every timed answer is checked to ten digits. The figures were recorded at 1b8a6bb3, and are ranges over three runs.

### Warm

With 12,500 meters there are 3.06G points. The stores took turns on six cores of a busy machine, and Skerry had one storage node with 24 regions and its default settings.
Both had their result caches on, and a *first* query is one that no cache knows. Figures are median milliseconds.

| A year of | First | The peer | Again; the peer | After a correction; the peer |
| --- | --: | --: | --- | --- |
| The fleet by zone, daily | 877–1,009 | 2,185–2,226 | 8–9; 57–70 | 17–34; 2,096–2,798 |
| The fleet, hourly | 1,199–1,559 | 2,530–2,595 | 10–20; 5–6 | 14–24; 2,258–3,766 |
| A zone, daily | 109–131 | 200–218 | 5–7; 11 | 7–9; 196–437 |
| A site's kWh, daily | 15–20 | 22–26 | 4–8; 3 | 6–10; 21–32 |
| A meter without its site, hourly | 8–9 | 8–10 | 6–11; 4–5 | 7–9; 8 |

All of Skerry's values were right. Many of the peer's answers lacked corrections.

### Cold

Here 80 regions on one node lie behind a store that takes 25 ms a call.
The node had been asked about older days first, so its code was compiled and its index of series was cached. As a node's very first query, a meter's year took 0.7 to 1.4 s.

| A year of | ms | GETs | 0.6.0: ms | GETs |
| --- | --: | --: | --: | --: |
| A meter, with its site | 105–125 | 29 | 125–254 | 18–43 |
| A meter alone | 107–122 | 29 | 1,078–1,241 | 1,822 |
| The fleet by zone | 2,350–2,589 | 1,903 | 5,954–6,935 | 4,525 |

The journal has [runs on 1,000 meters and on a busy region](patches.md#cold-months), and [earlier figures](long-scans.md#the-runs-at-2c7b54c3).

## A small cluster

Three storage nodes with 24 regions take remote write of 3M series as fast as they can, with a move a second. A store's CPU time counts until it has flushed.

```sh
STORE_CPUS=8-31 LOAD_CPUS=0-7 tools/bench/side-by-side skerry,victoria-metrics --shuffled --remote-write \
  --series 3M --seed $round --check-sites 100 --warmup 30s --duration 15s
```

These runs are of aa10993e. The stores took turns, and other work shared the generator's cores.
**Skerry costs under a third as much. On the default 32 connections it is 2 to 8% slower,** since each connection waits for its sync. The peer was run only on 32. On ten cores Skerry is [the faster](closed-loop-senders.md), at 5.7M points/s against 3.1M.

| | Skerry | With `--connections 256` | The peer |
| --- | --- | --- | --- |
| M points per CPU-second | 1.19, 1.04, 0.87 | 1.13, 1.00, 0.94 | 0.33, 0.30, 0.27 |
| M points/s | 7.1, 6.6, 6.2 | 12.4, 11.8, 9.8 | 7.7, 7.0, 6.3 |
| p99 wait, ms | 16, 19, 18 | 85, 71, 88 | 24, 54, 51 |

## Live writes beside back-fill

    taskset -c 0-5 tools/bench/back-fill bin/skerry gateway lines remote

This offers back-fill at five times the cluster's peak for 30 s, over up to 19,000 connections. Live writers begin 2 s before it, and do not retry. The table has the worse of two that keep their connections, and one that connects for each request.
The aims are to store 99% of live writes with a p99 of 1 s, and to keep *goodput*, the rate of all stored points, at 80% of the peak. Figures in bold miss them.

Each is one run of 63dc26f0 or a commit near it, on six cores. The first row's flood lasted 15 s. The log's runs had four cores, and limit only what each log node's port receives.

| What is short | Protocol | Sent, times the peak | Live writes stored | p99, s | When connecting | Goodput |
| --- | --- | --: | --: | --: | --: | --: |
| A gateway on one core | Lines | 3.8 | 100% | **1.5** | **2.2** | **59%** |
| | Lines, gzip | 3.1 | 99.8% | 0.5 | **2.4** | **66%** |
| | Remote write | 4.3 | 100% | 0.1 | 0.9 | **61%** |
| | Remote write 2.0 | 4.8 | **97%** | **1.7** | **3.0** | **60%** |
| | The same, with all clients on one core | 5.0 | **95%** | **1.1** | **3.8** | **32%** |
| | OTLP | 4.0 | 100% | 0.06 | 0.04 | 80% |
| Storage nodes on one core | Lines | 4.5 | 100% | 1.0 | **1.7** | 93% |
| | Remote write | 4.8 | 100% | 0.06 | 0.5 | **76%** |
| Log ports of 30 Mbit/s | Lines | 5.0 | 100% | 0.4 | 0.4 | 97% |
| | Remote write | 5.0 | 100% | 0.4 | 0.3 | 97% |

The long waits come mostly in the first seconds, while the flood connects. Writers that connect lost nothing, except 11% in the second run of remote write 2.0. A gateway must read what it refuses, and that is [where the goodput goes](five-times-the-peak.md).
With all nodes on two cores, an earlier flood of remote write left **98.7%** of live writes stored and **74%** goodput. [Older figures](live-first.md#each-shortage-and-protocol) do not compare with these: their floods were smaller, their live writers had no head start, and their log ports were limited both ways.

## Earlier measurements

These were made on earlier code. Each record has its method.

- [1,000 storage nodes](thousand-nodes.md), and [50M points/s](ten-times.md).
- [One kind of sender at a time](write-path-of-0.7.0.md), and line protocol beside QuestDB.
- [Faults on 150 storage nodes](lost-zone.md#all-faults-at-tidewires-shape).
- [Small clients beside heavy work](neighbours-warm.md#every-run).
- [Billing queries](meter-queries.md) and [joins](joins.md) beside the peer.
