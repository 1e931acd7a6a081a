# Making exports and read-backs faster

## The problem

Every long run ends by exporting all its points and checking them. On 4 shared cores, 196M points of 1M series
took 16.3 s. For each point the checker spent about 165 ns of CPU, the gateway 70 and the storage nodes 40.
We had expected the single scan worker to be the limit. It was the smallest of the three.

## Where the text is written

Storage nodes could write the JSON, in parallel, and the gateway only copy it. We did not build that. Text is
20 bytes a point against 8 to 12, and all of it would cross the loops that also carry writes. The price is
that one export is bounded by one gateway thread, at 34M to 40M points/s, which is more than one thread of our
checker can parse.

## Steps

Single runs on 4 cores that other work sometimes shared, so they show direction only.

| Change | What showed it | Effect |
| --- | --- | --- |
| The checker reads plain numbers in place, and gives Jackson only the odd tokens | A guess, made before any profile | 33 to 28 CPU-seconds, far less than we hoped |
| Timestamps equal to the previous series' are sent as one byte, and their text is reused | Devices of one site share them | Not timed alone |
| Digits come from tables of three, and timestamps reuse their leading digits | Working out eight digits at once by multiplying was 57% of the gateway | Gateway 12 to 6–8 CPU-seconds |
| The checker reads the socket on its own thread, with `HttpURLConnection` | `HttpClient` hands over every 16 KiB between threads, and its selector thread alone was a fifth of the samples | Checker 32 to 19 CPU-seconds; wall 15 to 7.6 s. A 128 KiB buffer in `HttpClient` got 22 |
| The gateway copies into one socket buffer of 128 KiB | Allocating, copying and waking for every 64 KiB | No gain that we could see through the noise |
| Timestamps go as fixed 32-bit steps of milliseconds | Varints of uneven nanoseconds were a fifth of both ends | One series of 20M points, 0.87 to 0.7 s |

The checker is no weaker. It still compares every point, and its reader is tested against `Double.parseDouble`
and on every truncation of a line. What remains of its time is spread over parsing, the socket and
recomputing each expected value.

## Result

Old (0d4ed46) and new (53a4d40) alternately, on a quiet 32-core machine, with 147M points of 1M series:

| Seconds | Old | New |
| --- | --- | --- |
| Read-back just after writing | 8.7, 6.8, 6.9 | 3.1, 3.1, 3.2 |
| The same again | 6.8, 6.6, 6.5 | 2.6, 2.6, 3.0 |
| One export to `curl`, 3,077,037,566 bytes from both | 9.2, 9.8, 9.6 | 4.3, 3.7, 4.3 |

By shape, alternately on 4 shared cores, in median milliseconds for seeds 1 to 3:

| Series × points | Old | New |
| --- | --- | --- |
| 100 × 100 | 3.5, 4.0, 4.0 | 4.5, 3.1, 3.1 |
| 500,000 × 1 | 311, 248, 278 | 309, 236, 201 |
| 100,000 × 100 | 1,267, 1,304, 1,500 | 588, 422, 501 |
| 1,000 × 10,000 | 1,171, 1,210, 1,365 | 537, 422, 352 |
| 10 × 1M | 1,261, 1,225, 1,238 | 543, 447, 463 |
| 1 × 20M | Refused | 1,306, 947, 1,128 |

The first two rows did not clearly change. At 1,000 × 10,000 we only draw level with VictoriaMetrics, having
taken 2.8 times as long.

## Beside VictoriaMetrics

testing/system-tests/query-latency --exports --seed 1 --up "--storage 3 --regions 48 --write-buffer 256MiB"

Each series has uneven timestamps of its own, and all data is in files. Skerry's answers are checked point
by point and VictoriaMetrics's are counted. Median milliseconds, as a range over three runs on the same 4
shared cores.

| Series | Points in each | Skerry | VictoriaMetrics | Ratio |
| --: | --: | --: | --: | --: |
| 100 | 100 | 3.1–4.5 | 1.7–2.7 | **1.6–1.9** |
| 500,000 | 1 | 200–310 | 1,800–2,900 | 0.11–0.12 |
| 100,000 | 100 | 420–590 | 1,100–1,700 | 0.36–0.43 |
| 1,000 | 10,000 | 350–540 | 370–570 | **0.93–0.95** |
| 10 | 1M | 450–540 | 540–930 | 0.58–0.86 |
| 1 | 20M | 950–1,300 | 2,700–4,500 | 0.29–0.35 |

On a quiet 32-core AMD EPYC, in three runs of `skerry bench --series 1M --points 150M` against
`skerry up --storage 3 --regions 48`:

| 147M points | Seconds | M points/s |
| --- | --: | --: |
| One export to `curl` (3.1 GB) | 3.7–4.3 | 34–40 |
| The bench's check, eight exports at once | 2.6–3.2 | 46–57 |

Two kinds of long series are slow, because they are read many times over. These times are from 4 to 6 cores of a
busy machine: one run of the first, and three of the second.

| Series | Export |
| --- | --- |
| 3M points written in random order of time, and still in a buffer | 18 s, and 0.8 s after a flush. The time grows with the square of the length |
| 8,000 strings of 10 KB, a third of them overwritten in a later file | 3.7–5.2 s for 80 MB |

`LongExportTest` with `-Dskerry.full` exports one series of 25M points beside 40 of 2M, with corrections in
files and buffers and 32 MiB for reads on each node, and checks every point.
