# Where a query's time goes

The aim was half of VictoriaMetrics' latency for one device, a zone and the fleet. The figures are
[at the end](#the-table-of-030), and [later ones](meter-queries.md) have a page of their own. Zones and the fleet met it on the first measurement. **One
substation over a day misses it**, and for one field Skerry is slower.

## The floor

On a busy machine, with both servers warm, median milliseconds:

| Query | Skerry | VictoriaMetrics |
| --- | --: | --: |
| `1`, which stays on the gateway | 0.28 | 0.14 |
| A selector that matches nothing | 1.16 | 0.15 |
| One field of one substation, a day | 1.65 | 0.98 |

So reaching the storage nodes and confirming their epochs with a quorum costs more than the peer's whole
query. Profiles of the gateway and a storage node showed no single cost worth removing: sends, wake-ups,
and writing JSON.

We considered two ways round it, and built neither:

- **Leases** would skip the quorum, and make a right answer depend on a clock.
- **Scanning while the confirmation is in flight** is safe if pages are held until it arrives. It could save
  at most the scan, about half a millisecond here, which still misses the aim. It would also add a state to
  the code that keeps a deposed leader from answering.

## A second look

We profiled both substation queries again, on 200,000 series and 4 shared cores.

**Ten fields from buffers had one cost worth removing.** A scan goes a metric at a time, so it walked the
stream's rows ten times, and to reach a row's tenth value it parsed the nine before. That was 41% of the
storage node's samples. A scan that selects most fields of a single stream now decodes them all in one pass,
up to 128K values. Ratios to VictoriaMetrics, with the old and new builds run alternately on seeds 1 to 3:

| Substation, a day | Before | After |
| --- | --- | --- |
| Ten fields, buffers | 2.53, 2.21, 2.22 | 1.52, 1.56, 1.56 |
| Ten fields, files | 1.58, 1.57, 1.44 | 1.38, 1.43, 1.27 |
| One field, buffers | 3.14, 3.22, 3.18 | 3.05, 3.05, 3.06 |
| One field, files | 3.05, 2.52, 2.76 | 2.58, 2.79, 2.85 |

The files row has only the [cheaper digits](export-speed.md) to thank. **One field has not moved, and both
still miss the aim.** The ratios are worse than the first ones even for the old build: in this smaller
set-up the peer answers in about half the time, and Skerry's floor stays where it is.

A selector that matches nothing still took 1.16 ms at the median, which is more than the peer's whole query.
The request passes between threads or processes about fourteen times. Scanning was 18% of the storage nodes'
samples for one field.

A wrong guess: a busy event loop naps for 1 ms between turns, and we thought that back-to-back queries might
set that off at every hop. Wall-clock sampling of seven nodes under such queries found naps in one log node
only, in 23 of its 1,978 event-loop samples.

## Wrong turns in measuring

- Our first single-device figure was 6 ms. It was the JIT: an empty query takes over 10,000 runs to settle.
  The benchmark now warms up that long, and cold starts are reported apart.
- The first "from buffers" run had most of its data in files, because the log's budget had forced flushes.
  The benchmark now raises that budget and prints the bytes buffered.
- Three runs on a quiet machine hit a time limit that we had set too low, and their output was lost. The
  published comparison is two runs on a busy one.

## Fleet-wide queries beside writes

Alert queries left the write p99 unchanged. Back-to-back fleet sums raised it from 28 to 70 ms: six storage
nodes on one machine each ran 12 scan threads, on 26 cores. `up` now divides the cores among its nodes. That
change has not been timed.

## On 32 cores

These figures are from `testing/system-tests/query-latency --seed 1
--seconds 0.5`, with 2M series on all 32 cores, at a load average of 12 to 75. They are two runs of the first
release, and the fleet rows rest on as few as three queries a run.

| Query | Skerry, buffers | Skerry, files | VictoriaMetrics | Ratio |
| --- | --: | --: | --: | --: |
| One substation, one field, a day | 2.5–3.5 | 2.3–3.7 | 1.5–2.1 | **1.4–1.9** |
| One substation, ten fields, a day | 6.7–7.8 | 4.1–6.5 | 5.5–7.9 | **0.75–1.0** |
| One meter, ten fields, a day | 2.5–3.6 | 2.2–3.9 | 6.3–15 | 0.21–0.34 |
| A zone's `max by (site)`, instant | 3.0–4.2 | 2.9–4.8 | 20–36 | 0.10–0.15 |
| The same over a day | 7.6–8.0 | 4.3–6.0 | 50–71 | 0.08–0.13 |
| `sum` of 200,000 series, instant | 11–12 | 17–31 | 520–890 | 0.01–0.04 |
| The same over a day | 240–280 | 47–63 | 1,200–2,300 | 0.03–0.14 |
| `sum` of a product of two fields | 26–31 | 34–57 | 1,700–2,700 | 0.01–0.02 |
| `sum` of all 2M series, instant | 43–60 | 110–160 | 6,500–9,700 | 0.01–0.02 |

## At peak ingest, on the first write path

STORE_CPUS=0-25 LOAD_CPUS=26-31 \
    UP_OPTIONS="--storage 6 --regions 600 --write-buffer 1GiB --partition-by site" \
    tools/bench/side-by-side skerry --series 30M --rate 5M --shuffled --warmup 20s --duration 20s \
      --no-check --no-flush --queries-per-second 300

Site-level alert queries beside 5M points/s, with a region moving every second, on a quiet 32-core AMD EPYC.
No query failed or came back empty. The runs are short, so most data was still in buffers, and the points
were not read back.

| p99, ms | Writes | Alert queries |
| --- | --- | --- |
| No queries, three runs | 28.2, 28.6, 103.8 | |
| 300 queries a second, three runs | 26.9, 27.8, 28.3 | 8.6, 9.3, 9.6 |
| The same, with back-to-back `sum by (zone)` over 2M series and `--query-parallelism 12`, one run | 69.9 | 40.3 |

`AlertRulesTest` with `-Dskerry.full` has a real vmalert evaluate 2,000 rules every 5 s while regions move
and a storage node is killed. In one run of 41,285 evaluations and 617 changes of leader, none failed, and
only the planted voltage sag fired.

## The table of 0.3.0

Median milliseconds, as a range over three runs of `query-latency --devices 20000 --seconds 1`, with both stores and the client on 4 cores of a busy machine.

| Query | Skerry, buffers | Skerry, files | VictoriaMetrics | Ratio |
| --- | --: | --: | --: | --: |
| One substation, one field, a day | 2.5–3.1 | 1.6–2.8 | 0.6–1.0 | **2.6–3.1** |
| One substation, ten fields, a day | 5.5–6.2 | 4.7–5.8 | 3.4–4.6 | **1.3–1.6** |
| One meter, ten fields, a day | 1.3–2.3 | 1.2–2.0 | 1.0–1.7 | **1.2–1.7** |
| A zone's `max by (site)`, instant | 2.4–3.8 | 2.2–3.1 | 4.0–6.7 | 0.52–0.58 |
| The same over a day | 8.7–13 | 4.7–7.3 | 8.2–13 | 0.50–1.06 |
| `sum` of 20,000 series, instant | 5.0–6.7 | 13–16 | 36–54 | 0.12–0.37 |
| The same over a day | 76–89 | 32 | 81–120 | 0.29–0.82 |
| `sum` of a product of two fields | 7.5–13 | 20–21 | 100–170 | 0.07–0.19 |
| `sum` of all 200,000 series, instant | 19–24 | 78–87 | 400–540 | 0.04–0.18 |
| Export of a zone's day (45 MB) | | 73–84 | 230–260 | 0.30–0.36 |
