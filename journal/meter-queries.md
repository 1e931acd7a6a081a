# Queries on a month of uneven meters

On 200M points of meters and a busy machine, ten billing and dashboard queries were reported to take 1.1 to 4 times as
long as in VictoriaMetrics 1.79.5. Our [own comparison](query-latency.md) had one day of evenly spaced points, so it
could not show that. `tools/bench/meter-queries` is our version of the report's workload; the
[last section](#the-workload-and-its-figures) describes it. All timings here are from one quiet virtual machine with 8 AMD EPYC cores.

## Two gaps

At a66e651, in median milliseconds over two rounds. A third overlapped with a profiler, and is left out.

| Query | Skerry | 0.4.0 | VictoriaMetrics |
| --- | --- | --- | --- |
| One meter's last value | 4.3, 3.9 | 4.9, 4.1 | 1.6, 1.5 |
| One meter's month | 5.5, 5.1 | 5.5, 5.1 | 2.7, 2.6 |
| The fleet's `increase` over the month, by tariff | 806, 713 | 864, 752 | 665, 595 |
| The fleet's `increase` for each day | 907, 817 | 926, 781 | 620, 679 |

The worst ratio is one meter's, at about 2.5 ms more. The worst wait is the fleet's month, at 100 to 300 ms more. **We
closed the second gap, and not the first.**

## One meter: still the floor

| Query | Skerry | VictoriaMetrics |
| --- | --: | --: |
| `vector(1)`, which stays on the gateway | 0.8 | 0.5 |
| A selector that matches nothing, in one site | 2.8 | 0.7 |
| The same in every region | 3.2 | 0.7 |
| One meter's last value | 3.9 | 1.5 |

Of all nodes' CPU samples for the last row, 45% were in system calls and 7% in the scan. We had guessed that looking for a meter in
the files of all 24 regions was the cost, but naming its site saved only 0.3 ms. What is left is the hops and the quorum,
and [the ways round those](query-latency.md#the-floor) are no better than they were. The JIT matters too: after a
restart and under a thousand queries the same query took 5 to 8 ms, which is 3.4 to 4.8 times the peer's time.

## The fleet's month: decoding, on three cores

The query reads 69M points. Of all nodes' samples:

| Where | Share |
| --- | --: |
| Entropy-decoding values (`ResidualCoder`) | 25% |
| Undoing their prediction | 10% |
| Decoding uneven times, mostly Rice codes | 14% |
| Converting to doubles, and copying to PromQL's columns | 7% |
| Windows and `increase` itself | 6% |

**Decoding.** Nanoseconds a point for 4,000 chunks like the meters', as a range over six alternating runs:

| Step, each on top of the last | Values | Times |
| --- | --- | --- |
| Before | 11.8–14.2 | 4.7–5.9 |
| The position in a register, a word loaded for each residual, several Rice codes from one word | 9.5–11.7 | 3.3–3.7 |
| A shorter chain from one predicted level to the next (11eafae has both) | 7.8–10.4 | 2.9–4.0 |
| Residuals and prediction in one loop (a prototype, not kept) | 5.6–10.1 | 2.8–4.1 |

We expected the unpredictable refill branch to be most of the cost of values, and it was about a fifth. The single loop
won all six pairs, but by 3% to 36%, and lost both pairs on a busy machine. It would put the entropy coder inside the
predictor, so we left it. A value should need about 10 cycles, so there is room. Getting there probably takes two interleaved
states, which is a new format.

**Threads.** The profile had only three busy threads. `up` gives long scans half of the cores, divided among its storage
nodes and rounded down: 4 / 3 = 1. The peer may use all eight. 800a95f rounds up, which gives six. **That is more
cores and no less work, and it changes only `up`**: a node with a machine to itself already had half of it.

Each step by itself, on copies of the same files, in three alternating rounds:

| Query | 0.4.0 | Before (39bb1f7) | Decoding | And two threads a node | VictoriaMetrics |
| --- | --- | --- | --- | --- | --- |
| The month, by tariff | 870, 854, 747 | 909, 814, 801 | 954, 666, 568 | 561, 420, 354 | 696, 679, 686 |
| Each day | 859, 955, 921 | 985, 850, 903 | 745, 697, 754 | 667, 466, 482 | 780, 689, 741 |
| `topk` of the week | 212, 221, 199 | 205, 214, 215 | 174, 185, 165 | 108, 117, 104 | 441, 419, 442 |

Decoding alone saves 14 to 29% in eight of the nine pairs, and loses 5% in the other. It draws about level with the peer.

More scan threads [once hurt writes](query-latency.md#fleet-wide-queries-beside-writes), but long scans now run at nice 10.
We wrote 500,000 points/s for 10 s, beside four clients that asked for each day of the month back to back:

| Threads a node | Write p99 with no queries, ms | With queries | Queries answered |
| --- | --- | --- | --- |
| One | 42, 21 | 59, 28, 20 | 16, 20, 24 |
| Two | 49, 21 | 33, 33, 28 | 28, 32, 32 |

Two threads were worse in two pairs of three, by 5 and 8 ms. The clusters were still warming up, which moved the p99 more than that.

## Afterwards, beside 0.4.0

`tools/bench/meter-queries . ../0.4.0`, with both changes. Each store imported the data itself.

| Query | Now | 0.4.0 | VictoriaMetrics |
| --- | --- | --- | --- |
| One meter's last value | 4.2, 3.2, 3.0 | 4.1, 3.1, 3.0 | 1.7, 1.4, 1.4 |
| One meter's month, hourly means | 3.5, 4.1, 4.3 | 3.6, 4.2, 4.4 | 2.2, 2.6, 2.9 |
| A site's bills: each meter's `increase` over the month | 7.8, 8.6, 10.3 | 8.4, 10.2, 11.3 | 8.0, 8.7, 10.3 |
| A site's `sum` over a week, hourly | 6.2, 6.3, 6.5 | 6.0, 6.7, 7.0 | 6.3, 6.6, 7.0 |
| The fleet's `sum` of last values | 21, 21, 23 | 26, 25, 28 | 94, 90, 93 |
| The fleet by zone over a day, hourly | 29, 30, 33 | 46, 50, 52 | 100, 118, 117 |
| The fleet's `increase` over the month, by tariff | 275, 309, 360 | 632, 741, 783 | 642, 696, 815 |
| The fleet's `increase` for each day of the month | 364, 323, 362 | 814, 764, 811 | 702, 711, 744 |
| `topk` of the week's peaks | 80, 88, 84 | 191, 202, 188 | 435, 391, 374 |
| The values of `site` | 4.6, 4.0, 3.3 | 4.6, 3.9, 3.2 | 6.1, 5.6, 5.1 |
| The values of `meter` at one site | 4.6, 3.4, 3.0 | 4.4, 3.3, 2.9 | 3.3, 2.7, 2.5 |

The two lists of label values were 1 to 5% slower than 0.4.0's in all three rounds, which is at most 0.25 ms. In the
comparison on the same files they fell on both sides of it.

## The workload and its figures

These were recorded at d3a36301.

    tools/bench/meter-queries .    # 6 minutes; needs NumPy and victoria-metrics

This imports a month of 22,000 meters (66,000 series, 206M points) into `skerry up --partition-by site` and into
VictoriaMetrics 1.79.5 with its result cache off, and flushes both. Most meters report every 15 minutes, and the rest
every 1, 5 or 60. Readings are up to 3 s late, and 1% are lost. After a warm-up it asks the stores the same queries in
turn, one at a time. The answers agree to 14 digits, but for `increase`, which the stores define differently: within 0.3%.

Figures are median milliseconds, as a range over three rounds of 2 s a query, so the slowest have three samples a round.
Both stores and the client shared an otherwise idle virtual machine with 8 AMD EPYC cores.

| Query | Skerry | VictoriaMetrics | Ratio |
| --- | --: | --: | --: |
| One meter's last value | 3.0–4.2 | 1.4–1.7 | **2.22–2.50** |
| One meter's month, hourly means | 3.5–4.3 | 2.2–2.9 | **1.50–1.60** |
| A site's bills: each meter's `increase` over the month | 7.8–10.3 | 8.0–10.3 | 0.97–1.00 |
| A site's `sum` over a week, hourly | 6.2–6.5 | 6.3–7.0 | 0.92–0.99 |
| The fleet's `sum` of last values | 21–23 | 90–94 | 0.22–0.25 |
| The fleet by zone over a day, hourly | 29–33 | 100–118 | 0.25–0.29 |
| The fleet's `increase` over the month, by tariff | 275–360 | 642–815 | 0.43–0.44 |
| The fleet's `increase` for each day of the month | 323–364 | 702–744 | 0.45–0.52 |
| `topk` of the week's peaks | 80–88 | 374–435 | 0.18–0.22 |
| The values of `site` | 3.3–4.6 | 5.1–6.1 | 0.65–0.76 |
| The values of `meter` at one site | 3.0–4.6 | 2.5–3.3 | **1.18–1.40** |

Skerry is slower on the smallest queries. Every read crosses to the storage nodes and waits for a quorum of the log,
which is most of their time. They also take up to twice as long in a cluster's first few thousand queries, while its JVMs
compile.

`testing/system-tests/query-latency` compares the stores on a day of data, in buffers and in files. Its
`--exports` and `--cold` time [exports](export-speed.md) and [reads from S3](cold-reads.md). An
export of long strings that a later file overwrites is slow.
