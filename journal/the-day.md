# A benchmark of the whole day

## The problem

The main job is ingest with fresh reads running, but the benchmark sent one kind of write at a time, and 33 reads a second that each named a site.
It gave 0.9M points per CPU-second. With 300 small reads a second, a quarter of them by zone or device, the same cluster collapsed in six runs of six.
So the headline figure steered work away from the largest cost. This entry has the day of 0.7.0 and 0.8.0, which [proved too tidy](a-true-day.md) and was replaced.

## What was decided

**One unbroken schedule.** The old generator ran its warm-up as a phase of its own, and dropped whatever was still unsent at its end. A cluster that was 30 s behind
began the measured time with a clean slate, and its timestamps then lagged the clock, so that reads found less to read. Now a request belongs to the second in which it was due.

**Three grids, not one.** Each kind of sender is a shard of the existing grid with sites of its own, so the ledger and the check of points work unchanged.
Two of them have only substations and one only meters. Giving each a third of the usual mix would have put meters on remote write and grouped lines, which no head-end system does.

**Answers are checked against bounds.** The options were:

| Option | Why not |
| --- | --- |
| Status and a non-empty result, as before | A read that misses a region passes |
| Ask again after the run, and compare | It cannot find a stale answer, which is the likely fault of a cache or a summary |
| Check only times that are a minute old | The same |
| A second store as the oracle | It costs as much as the store under test, on the same machine |

Every point is a function of its device and pass, and so is its batch. The generator notes when each batch and each correction first left and was first acknowledged, in 16 bytes a batch.
For a read, a point is then certain, possible or absent, and the functions and aggregations are worked out on intervals. Of the values checked at the full shape, 89 to 96% had only one right answer.
A rate over a window with a write under way is only held to being there and not negative. A sum over the whole fleet at its newest step has bounds that may hide a few series, which its count does not.

Checking every value would cost what the store spends on reading. So an answer is checked at its last step, at one since the run began and at one of its whole span, which reaches the late points.
Past 20,000 points a step, only a sample of the groups is. The generator takes 2.1 to 2.3 cores at the full shape, with the checks.

**Failed reads stay out of the percentiles.** A store that refuses at once would otherwise improve its p99. They are counted beside it, and one is enough to miss the aim.

**A rule's wait starts when the rule before it ends,** since vmalert sends a group's rules in turn. That hides a stall from nine rules in ten, so groups start on time whatever became of the last turn, and the whole group's wait is reported too.

**A slice keeps the full rate of reads that name no site.** Each node of the full shape sees all 28 of them a second. Scaled with the rest, a slice of 12 nodes would see two, and would miss the very cost in question.
Its zones shrink instead, so that each node reads as many points. On such a slice a node's CPU time is about what it is at the full shape: 0.10 to 0.12 cores against 0.12.
A slice still flatters waits, because a read waits for the slowest of 12 nodes and not of 150.

**Requests are those of the real programs.** vmalert 1.79.5 was run against a server that printed what it got. It posts with the query in the URL and an empty body, adds `step=300s`, and calls itself `Go-http-client/1.1`.
So a server cannot know a rule by its agent's name. Grafana was not run: its form, its aligned range and its `X-Dashboard-Uid` and `X-Panel-Id` headers follow its public issues.
One thing differs on purpose. vmalert rounds a rule's time down to the interval, and here it is the current second, which is the harder test of freshness.

## The traffic and the method in full

| Sender | Devices | Series | Points/s | A request has |
| --- | --- | --: | --: | --- |
| Grouped lines | 20,000 substations | 5M | 2M | 1,000 points of four neighbouring sites |
| Remote write | 20,000 substations | 5M | 2M | One sample of each of 2,000 series from anywhere |
| Shuffled gzip | 2M meters, on the clock | 20M | 1M, and 2.4M for 2 s of every 10 | 10,000 points of 1,000 meters from anywhere |

A substation reports every 3 s, but one in 400 reports a hundred times as often. A meter reports every 20 s. Of all readings, 3% are three hours late.
One request in a hundred is later corrected, and another is sent twice. One device in a hundred starts new series every 16 readings. Ten regions move each second.

| Reader | Sends | Reads/s |
| --- | --- | --: |
| 2,000 rules | Groups of ten every 15 s, one rule after the other, over the last 1 or 5 minutes | 133 |
| 4 rules of the fleet | The same, each over 1M or 2M series | 0.3 |
| 297 engineers | Nine panels at once every 30 s: seven of an hour, one of six hours, and a current value. They turn to another board every 5 minutes | 89 |
| 3 boards of the fleet | A sum over 1M series for 15 minutes, and three current values over 1M or 2M | 0.4 |

Seven reads in eight name a site. The others select a zone of 2,000 devices or one device, and so go to every node. Rules have the method, headers and
parameters of vmalert, and panels those of Grafana. Like those programs, they do not repeat a read that fails.

- **Waits** count from when a request was due, through its retries, and belong to the second in which it was due. A rule is due when the one before it ends, so the whole group is reported too.
  A write that is still unsent at the end has failed, and its wait counts only until then. The senders have 1,056 connections in all.
- **Reads that are refused or fail** are counted beside the waits, and not in them. A read fails after 40 s of silence. A class with any error, or with a p99 over its aim, is marked `MISSED`.
- **The cost** is the points acknowledged in the measured time, over the CPU time of all the store's processes, with that time's share of a last flush. The generator, which takes 2.2 cores, is left out.
  Memory is the sum of each process's peak, so pages that they share count many times.
- **Every answer is checked** at up to three of its steps, and a large one in a sample of its groups. It must show each write that was acknowledged before the read was sent, and none that was sent after the answer.
  Afterwards 20 sites of each kind and sender are exported and compared. The command exits with 1 if anything is wrong.
- **VictoriaMetrics** runs with `-search.latencyOffset 0s` and with its limits on a query's size lifted. Its answers may be 30 s behind and may show a corrected value, and its `rate` is not checked.

## The first runs

The full shape on a quiet host, in seconds 110 to 150 after a cold start. The releases took turns.

| | Aim | 0.6.0 | bba41820 |
| --- | --: | --- | --- |
| M points per CPU-second | 0.5 | 0.22, 0.22, 0.22 | 0.19, 0.20, 0.22¹ |
| Grouped lines, p99 wait in s | 0.1 | 8.7, 0.76, over 26 | 0.41, 0.48, 1.9 |
| Shuffled gzip | 0.1 | 1.0, 1.1, 1.2 | 0.48, 0.69, 0.51 |
| Remote write | 0.1 | Over 40, 26 and 40 | 0.57, 2.1, over 30 |
| A site's rule | 0.1 | 0.59, 0.36, 0.52 | 0.25, 0.29, 0.32 |
| Another rule | 1 | 1.3, 0.74, 1.1 | 4.8, 8.3, 15² |
| A whole board | 1 | 1.4, 0.76, 1.2 | 39, 40, 36 |
| A board of the fleet | 2 | 4.0, 1.8, 2.2 | 36, 40, 37 |
| Writes still unsent at the end, of 124,000 | 0 | 40,000; 15,509; 77,520 | 0; 24; 27,411 |
| Panels that failed, of 3,600 | 0 | 0, 0, 0 | 19, 49, 137 |
| Cores | | 25, 25, 25 | 25, 25, 24 |
| GiB resident | | 51, 47, 47 | 46, 46, 44 |

¹ The machine waited 490 s for its host's cores in this run, against at most 8 s in the others.

² These runs also counted the rules that slow groups sent after the end, which weights the slow ones.

No write was refused in the measured time, though some were before it. In each run, all of 32,000 or more answers and a sample of 18M or more points were right.
0.6.0's cost looks lower because it was still writing its backlog, in larger batches. Both had only 150 s of points behind their panels of an hour, and had merged no files.

At the full shape both 0.6.0 and bba41820 use 24 to 25 cores, 18 of them in storage nodes, where the aim allows 10. From a cold start, 0.6.0's writes wait for 43 to 69 s at worst, and it is still behind after 150 s.
bba41820 has the ahead-of-time caches and the first admission of reads. Its worst waits were 20, 21 and 42 s, and in its two quiet runs it had caught up after 80 and 120 s.
But its reads of all nodes waited for up to 40 s while a quarter of the machine was idle. A slice of the same commit had shown nothing of that: a p99 of 62 and 71 ms for such rules.

## On a busy host

An hour later 402794a2 ran on a busy host, by the same method.

| | Aim | 0.6.0 | 402794a2 |
| --- | --: | --- | --- |
| M points per CPU-second | 0.5 | 0.07, 0.01, 0.17 | 0.20, 0.12, 0.16 |
| M points/s | 5 | 2.1, 0.6, 4.3 | 5.0, 3.2, 4.4 |
| Grouped lines, p99 wait in s | 0.1 | Over 40 in each | Over 36, 40 and 2.2 |
| Shuffled gzip | 0.1 | Over 40, 45 and 25 | 1.9, 3.0, 1.8 |
| Remote write | 0.1 | Over 40 in each | Over 39 in each |
| A site's rule | 0.1 | 1.5, 4.4, 0.83 | 0.57, 0.94, 0.63 |
| Another rule | 1 | 4.1, 16, 2.2 | 1.5, 2.6, 1.5 |
| A whole board | 1 | 3.9, 18, 3.0 | 9.6, 9.3, 3.5 |
| A board of the fleet | 2 | 3.6, 30, 3.0 | 9.9, all refused, 3.5 |
| Writes unsent at the end or failed, of 124,000 | 0 | 124,000; 124,000; 121,502 | 108,645; 120,000; 41,584 |
| Panels refused, of 3,600 | 0 | 0, 0, 0 | 76; 1,123; 71 |
| Cores | | 28, 29, 24 | 24, 24, 25 |
| GiB resident | | 52, 50, 45 | 43, 42, 46 |
| Seconds that the machine waited for its host's cores | | 196, 202, 169 | 258, 332, 106 |

In each run, all of 29,000 or more answers and a sample of 2.9M or more points were right.

402794a2's rules of all nodes no longer starved, but its writes never caught up.
0.6.0 fell from 0.22M to between 0.01 and 0.17M there, so the two sets cannot be compared with each other. Whether 402794a2's writes are worse than bba41820's is open.

## With format level 4

150 storage nodes, 14 log nodes, 3 gateways, 12,000 regions and the generator share one virtual machine. Each run starts cold at
the full rate, and seconds 110 to 150 are measured. The releases took turns. **Neither serves the day.**

| | Aim | 0.6.0 | cc3e0d66 |
| --- | --: | --- | --- |
| M points per CPU-second | 0.5 | 0.20, 0.26, 0.19 | 0.20, 0.20, 0.20 |
| M points/s, with any backlog | 5 | 5.3, 6.7, 5.2 | 4.9, 5.0, 5.2 |
| Grouped lines, p99 wait in s | 0.1 | Over 39, 32 and 40 | 3.0, 1.2, 2.4 |
| Shuffled gzip | 0.1 | 15, 2.4, over 27 | 2.0, 0.99, 1.5 |
| Remote write | 0.1 | Over 39 in each | 4.9, 2.2, over 16 |
| A site's rule | 0.1 | 0.67, 0.39, 0.69 | 0.69, 0.54, 0.71 |
| Another rule | 1 | 1.8, 0.86, 1.4 | 1.6, 1.2, 1.9 |
| A whole board | 1 | 1.4, 1.3, 1.4 | 4.1, 2.4, 3.7 |
| A board of the fleet | 2 | 2.2, 2.7, 2.9 | 4.9, 2.6, 3.9 |
| Writes unsent at the end or failed, of 124,000 | 0 | 120,000; 98,147; 121,121 | 1,214; 0; 14,968 |
| Panels refused, of 3,600 | 0 | 0, 0, 0 | 89, 0, 20 |
| Cores | | 24, 24, 24 | 22, 23, 24 |
| GiB resident | | 50, 46, 48 | 50, 49, 50 |
| Seconds that the machine waited for its host's cores | | 92, 36, 38 | 109, 59, 137 |

cc3e0d66 is much less behind with its writes, but a point costs no less, its boards are slower, and it refuses some panels. 0.6.0 was still writing its backlog, so its reads had fewer points to read.
The host was busy, and a cluster that is this near its limit [is sensitive to that](#on-a-busy-host).
In each run, all of 30,000 or more answers and a sample of 10M or more points were right. Panels of an hour had at most 150 s of points behind them, and no files had merged.

- **The cost did not move.** The medians are 0.201M points per CPU-second against 0.6.0's 0.203M, and the aim is 0.5M. Storage nodes took 15.6 to 16.4 cores against 16.8 to 18.1.
  Gateways took 3.2 to 3.5 against 2.7 to 3.4, and the log 3.2 to 3.5 against 3.2 to 3.4.
- **The two did different work.** The final check read back 23.5M to 24.8M points from cc3e0d66, and 10.2M to 16.7M from 0.6.0, which had not written its backlog.
- **Writes recover sooner from a cold start.** In two runs of three, they were within about 5 s of their schedule from second 80. In the third, remote write never caught up. It never did with 0.6.0.
- **Boards are worse.** A panel's p99 was 3.9, 2.2 and 3.5 s against 1.3, 0.76 and 1.4 s, and only cc3e0d66 refused any. Rules are no faster.
  These runs cannot tell how much of that comes from the code, from having more points to read, or from the host, for which cc3e0d66 waited longer in each pair.
- **Fewer moves failed:** 0, 0 and 29 against 51, 89 and 223. One run of 0.6.0 had 160 moves for failover, and no other run had any.

## What it does not show

- A run has only its own minutes of history, so panels of an hour are cheaper than in life, and no files merge. `--warmup 1h` mends that, at its price.
- Rules and boards ask for no label names or values.
- A sender that is behind catches up only as fast as its connections allow. The 320 of remote write keep the rate up to a mean wait of 0.32 s.

## Wrong guesses

- **That points per CPU-second can be compared between any two runs.** The runs that were furthest behind had the best figure: 0.22M against 0.19M. A backlog is written in larger batches, and leaves reads less to read.
  The summary now says when the load was not served.
- **That VictoriaMetrics shows everything once `force_flush` has answered.** Its last second of points was missing from an export right after. The check now waits 15 s for it.
- **That a rule could be counted in the second in which it was sent.** Groups that ran past the end piled their rules into the last second, and 17 a second were reported as 37. In the six runs at the full shape, this weighted bba41820's slow rules too heavily.

## One run on a quieter machine

29e6ae35 ran the full shape once on another machine of 32 cores, with nothing beside it and no run of 0.6.0 to compare. It caught up with its cold start in 45 s, and from second 110 refused nothing.
It did 0.26M points per CPU-second: 12.1 cores for storage nodes, 2.6 for gateways and 2.6 for the log. Writes' p99 was 402 to 645 ms, a site's rule's 277 ms and a board's 842 ms.
Reads of all regions were taken for the main cost of the day, so the series index was expected to gain more. The storage nodes have not been profiled at this size.

## A slice beside VictoriaMetrics

The slice 0.08 has 2.4M series and 0.4M points/s. Each store had five cores of a busy machine, and seconds 90 to 120 are measured. The stores took turns.
Skerry ran 12 storage nodes, 3 log nodes and a gateway. VictoriaMetrics 1.79.5 ran as one process, with one copy that it does not sync.

| | Skerry | VictoriaMetrics |
| --- | --- | --- |
| M points per CPU-second | 0.19, 0.17, 0.18 | 0.13, 0.13, 0.16, 0.14 |
| Writes of the slowest sender, p99 in ms | 50, 54, 43 | 49, 93, 37, 88 |
| A site's rule | 37, 38, 29 | 364; 2,177; 906; 62 |
| Another rule | 62, 71, 114 | 1,198; 1,287; 854; 943 |
| A whole board | 125, 197, 321 | 1,421; 2,193; 1,953; 2,022 |
| A board of the fleet | 521, 581, 565 | 3,586; 4,432; 2,556; 3,058 |
| GiB resident | 4.5, 4.4, 4.3 | 4.6, 4.8, 4.4, 5.0 |

Skerry's first two runs were of bba41820 and the third of 402794a2, and all their checks passed. Only the peer's last run had today's check. Its points read back right,
and 7 of its 5,324 answers were outside the check's bounds. That may come from how it defines a window, and was not looked into.

Nothing was refused or failed in the measured time. A slice has the full shape's rate of reads that name no site, so its cost is higher than a whole day's on a few nodes.

## 078d9327 beside 0.6.0

150 storage nodes, 3 gateways, 12,000 regions and the generator share one virtual machine. 078d9327, shortly before 0.7.0, has 6 log nodes, and 0.6.0 the 14 that it needs.
Each run starts cold at the full rate, and seconds 110 to 140 are measured. **Neither serves the day within its aims.**

| | Aim | 078d9327 | 0.6.0, one run |
| --- | --: | --- | --- |
| M points per CPU-second | 0.5 | 0.25, 0.24, 0.30 | 0.07 |
| M points/s, with any backlog | 5 | 5.0, 5.2, 5.0 | 2.0 |
| Grouped lines, p99 wait in s | 0.1 | 0.54, 0.73, 0.46 | Over 30 |
| Shuffled gzip | 0.1 | 0.65, 1.1, 0.65 | Over 30 |
| Remote write | 0.1 | 0.81, over 18, 0.64 | Over 30 |
| A site's rule | 0.1 | 0.35, 0.46, 0.21 | 1.7 |
| Another rule | 1 | 1.1, 1.2, 0.72 | 3.9 |
| A whole board | 1 | 1.5, 1.5, 0.82 | 3.6 |
| A board of the fleet | 2 | 2.2, 3.6, 1.4 | 14 |
| Writes unsent at the end or failed, of 93,000 | 0 | 0; 17,163; 0 | 93,000 |
| Cores | | 19, 19, 15 | 28 |
| GiB resident | | 63, 62, 62 | 50 |

Each run was followed by the same day on 12 storage nodes, 3 log nodes and 960 regions, as `tools/bench/day bin/skerry twelve --warmup 60s --duration 30s`. The releases took turns, and 0.6.0's last two turns had only this part.

| On 12 nodes | Aim | 078d9327 | 0.6.0 |
| --- | --: | --- | --- |
| M points per CPU-second | 0.8 | 0.52, 0.49, 0.66 | 0.53, 0.39, 0.40 |
| Grouped lines, p99 wait in ms | 100 | 92, 131, 52 | 49, 287, 228 |
| Shuffled gzip | 100 | 100, 159, 55 | 56, 397, 298 |
| Remote write | 100 | 109, 161, 57 | 58, 400, 298 |
| A site's rule | 100 | 46, 74, 19 | 25, 212, 140 |
| Another rule | 1,000 | 192, 374, 89 | 124, 693, 367 |
| A whole board | 1,000 | 158, 273, 93 | 77, 483, 446 |
| A board of the fleet | 2,000 | 999; 1,116; 406 | 674; 4,317; 2,933 |
| Writes unsent at the end or failed | 0 | 0, 0, 0 | 0, 0, 0 |
| Cores | | 8.9, 9.7, 7.0 | 9.1, 12.4, 12.3 |
| GiB resident | 20 | 18, 19, 18 | 23, 25, 24 |
| Seconds of the whole turn spent waiting for the host's cores | | 1,173; 2,115; 15 | 1,258; 1,068; 857 |

**The host was very busy in all turns but 078d9327's third**, so these runs give no fair ratio. On quieter hosts 0.6.0 [did 0.19 to 0.26M](the-day.md#with-format-level-4) at the full shape, and fell behind there too.
Nothing was refused and no read failed in the measured time. In each run, all of 20,000 or more answers and a sample of 4M or more points (`--check-sites 10`) were right.
Panels of an hour had at most 140 s of points behind them, and no files had merged.

The incident and the storm each ran once at the full shape, at 402794a2, with every checked answer and point right. Nothing failed over in either.

| | Writes | Rules' p99: a site's; another | Panels |
| --- | --- | --- | --- |
| `--incident --warmup 45s --duration 50s` | Kept 3M/s, at a p99 of 0.46 s | 0.37 s; 0.77 s | A p99 of 2.1 s, and none refused |
| `--storm 100 --warmup 110s --duration 20s` | Fell to 4.3M/s. Lines had a p99 of 1.2 s. Remote write was 17 s behind before the storm, and 23 s in it | 0.73 s; 1.3 s, and none refused | 98% of 9,000 a second were refused, and none from 5 s after |

## With the new write path

[The tables above](#078d9327-beside-060) have three runs of 078d9327, at the full shape and on 12 nodes. No run was left out. To save time 0.6.0 ran the full shape only once, as it had fallen behind in every run above.

- **The one quiet run did 0.30M, against an aim of 0.5M.** Storage nodes took 9.9 cores, gateways 3.1 and the log 1.8. At cc3e0d66 they took about 16, 3.3 and 3.3.
- **The tail is not only the host's.** In that run writes had a median of 56 to 63 ms, and a p99 of 464 to 646.
- **A cold start on a busy host can still leave remote write behind.** In the second run its median wait was 16 s in the measured time.
- **On 12 nodes the best runs did 0.66M and 0.6.0's 0.53M,** both within every aim for waits. Storage nodes took 3.7 cores against 5.2, gateways 2.4 against 2.6, and the log 0.8 against 1.2.
  The generator, whose work is fixed, took 2.3 and 2.2 cores in these two, and 2.7 to 3.2 in the other four. So they are the pair most alike.
- **Memory rose from 50 GiB to 62 on 150 nodes,** and fell from 24 to 18 on twelve.
- **Moves that failed** over a whole run at the full shape were 15, 0 and 0, against 615.

## f2944cf2 beside 0.6.0

These runs followed [the work on a crowded machine](crowded-machine.md) and cheaper scans. No run was left out. They had `--check-sites 5`.
The machine waited 92 s for its host's cores in f2944cf2's third turn, and 5 to 12 s in each of the others.

The full shape has 150 storage nodes, 6 log nodes and 12,000 regions. The shape `twelve` has 12 storage nodes, 3 log nodes and 960 regions. Both have 3 gateways, and share one machine with the generator.
f2944cf2 took turns with 0.6.0, which has the 14 log nodes that it needs. The host was busy in f2944cf2's third turn. **Both shapes miss the aim for cost, and 150 nodes miss that for writes' waits.**

| | Aim | 150 storage nodes | With 0.6.0 | 12 storage nodes | With 0.6.0 |
| --- | --: | --- | --- | --- | --- |
| M points per CPU-second | 0.5; 0.8 on 12 | 0.40, 0.39, 0.33 | 0.25, 0.26, 0.25 | 0.69, 0.72, 0.66 | 0.57, 0.56, 0.55 |
| Grouped lines, p99 wait in ms | 100 | 102, 86, 212 | Over 25 s | 51, 52, 52 | 47, 46, 46 |
| Shuffled gzip | 100 | 137, 115, 338 | 989; 770; 1,118 | 55, 56, 55 | 48, 47, 49 |
| Remote write | 100 | 131, 108, 263 | Over 29 s | 56, 56, 57 | 54, 52, 55 |
| A site's rule | 100 | 45, 36, 127 | 426, 344, 494 | 19, 18, 21 | 23, 23, 24 |
| Another rule | 1,000 | 216, 191, 318 | 740, 761, 897 | 60, 68, 75 | 106, 121, 111 |
| A whole board | 1,000 | 278, 419, 685 | 1,113; 886; 1,191 | 98, 82, 106 | 81, 75, 95 |
| A board of the fleet, in s | 2 | 1.1, 1.0, 2.4 | 2.0, 1.6, 2.9 | 0.34, 0.28, 0.30 | 0.61, 0.96, 0.54 |
| GiB resident | 20 on 12 | 47, 47, 47 | 52, 46, 47 | 18, 18, 18 | 22.5 in each |
| Ready after, s | | 54, 55, 55 | 33, 29, 28 | 15, 15, 18 | 4, 4, 4 |

On 150 nodes, 0.6.0 was still writing the backlog of its start. In the other runs nothing was refused or failed in the measured time. In each run, all of at least 20,000 answers and a sample of at least 7M points were right.
The runs are short, so panels had at most 140 s of points behind them. Part of the gain in cost is that nodes now [compile before they are ready](../docs/deploying.md#fast-starts).

One longer run on 150 nodes, shortly before f2944cf2, had `--warmup 660s --duration 60s`. It did 0.43M, with writes' p99 at 91, 110 and 118 ms, and met every aim for reads. **It had grown to 60 GiB.** No files had merged yet.

**An incident and a storm.** Each ran once on 150 nodes, at f2944cf2. Nothing failed over, no write or rule was refused, and every checked answer and point was right.

```sh
tools/bench/day bin/skerry full --incident --warmup 45s --duration 20s
tools/bench/day bin/skerry full --storm 100 --warmup 40s --duration 20s
```

**The incident meets its aims.** Beside 3M points/s of lines come 300 small reads a second, a quarter of them to every node. From 45 s after the first, writes had a p99 of 44 ms and reads of at most 19 ms, and none failed.
The cluster took 6.5 cores, against about 5 before the reads.

**The storm misses the aim for writes' median,** which is 100 ms. It asks for 8,900 panels a second, of which 96% were refused. Writes kept their rate, with medians of 202 to 273 ms and a p99 of at most 722 ms.
A site's rule took at most 618 ms, and all was normal 5 s after the storm.

| Cores | 150 nodes | With 0.6.0 | 12 nodes | With 0.6.0 |
| --- | --- | --- | --- | --- |
| Gateways | 2.7, 2.8, 3.4 | 3.4, 3.5, 3.3 | 2.6, 2.5, 2.7 | 2.5, 2.5, 2.5 |
| The log | 1.9, 1.7, 1.9 | 3.4, 3.3, 3.2 | 0.8, 0.8, 0.8 | 1.0, 1.0, 1.1 |
| Storage nodes | 6.9, 7.2, 8.5 | 17.9, 17.6, 18.2 | 3.3, 3.1, 3.4 | 4.8, 5.0, 5.1 |

- On 150 nodes, 0.6.0's writes fell 70 s behind. In the measured time it wrote 7M points/s of that backlog, which flatters its cost. Of 93,000 writes that were due then, 86,062, 77,046 and 74,387 were unsent at the end or failed.
- In the first 5 s, f2944cf2's writes had a p99 of 1.3 to 2.0 s on 150 nodes, and 0.3 to 0.4 s on 12. 0.6.0's had 2.0 to 2.8 s on 12.
- On 12 nodes, writes wait 2 to 9 ms longer at the p99 than 0.6.0's, and gateways cost no less.
- In the storm, gateways took 9.4 cores and storage nodes 12. The gateways were not profiled.
