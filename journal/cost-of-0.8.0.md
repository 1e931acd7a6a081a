# What 0.8.0's fixes cost

`tools/bench/day bin/skerry twelve --warmup 60s --duration 30s` ran on b548eec5 and 93e3265d in turn, on an otherwise idle virtual machine of 32 AMD EPYC cores. Every checked answer and point was right, and nothing was refused.

| | 0.7.0 | With the fixes |
| --- | --- | --- |
| M points per CPU-second | 0.656, 0.618, 0.760 | 0.563, 0.602, 0.655 |
| Storage nodes' cores | 3.2, 3.5, 2.9 | 4.1, 3.8, 3.5 |
| Remote write's p99, ms | 116, 61, 55 | 113, 61, 59 |
| GiB resident | 18.2, 18.1, 17.9 | 18.6, 18.7, 18.8 |

The median fell by 8%, and the fixes were lower in each pair of runs, mostly on storage nodes. The ranges overlap, and the host held up the fixes' first run and 0.7.0's second. No single fix was measured.

The same runs with 3ae89c06, which adds spellings in files, checksums for log entries and a proof for each manifest, showed no difference beyond their spread. So the 8% above may have been the host's.

| | 0.7.0 | 3ae89c06 |
| --- | --- | --- |
| M points per CPU-second | 0.668, 0.702, 0.671 | 0.693, 0.660, 0.673 |
| Storage nodes' cores | 3.3, 3.3, 3.4 | 3.2, 3.4, 3.3 |
| Remote write's p99, ms | 126, 55, 56 | 61, 59, 57 |
| Flushes | 393, 404, 377 | 449, 470, 471 |
| GiB resident | 18.3, 17.7, 17.9 | 18.8, 18.8, 18.8 |

74b5e07c also renews the settings' lease before each read, and logs every new key twice. Its median was 13% lower, though the ranges overlap. Its two slower runs cost more on gateways and storage nodes alike, and the host held up the first of them most. The cause was not traced.

| | 0.7.0 | 74b5e07c |
| --- | --- | --- |
| M points per CPU-second | 0.693, 0.733, 0.741 | 0.706, 0.613, 0.638 |
| Remote write's p99, ms | 96, 55, 55 | 58, 63, 59 |
| A site's rule, median ms | 5, 5, 5 | 6, 7, 7 |
| GiB resident | 18.1, 17.7, 17.8 | 18.7, 18.7, 18.7 |

## Remote write and history

On the same kind of machine, b548eec5 and 28810886 took turns at the manual's [remote write](../docs/benchmarks.md#a-small-cluster), and at loading a year of 200 meters with `tools/bench/history warm`.

| | 0.7.0 | With the fixes |
| --- | --- | --- |
| Remote write, M points per CPU-second | 0.661, 0.784, 0.656 | 0.628, 0.636, 0.722 |
| Its p99, ms | 29, 21, 23 | 26, 23, 22 |
| Loading 21M points, the storage node's CPU seconds | 13.3, 12.6, 10.4 | 16.7, 11.3, 10.7 |

Those runs were given 60 s, which ended them before they had printed any query. Later, b548eec5 and 74a26fed took turns at `tools/bench/history warm DIR --meters 300 --months 13 --flush-days 10 --warmup 10s --first 5`.
Every run passed its check of the answers. The times of first queries were cut from the record by mistake. Small reads take up to about 2 ms longer, which fits the lease's round trip.

| Medians | 0.7.0 | 74a26fed |
| --- | --- | --- |
| The whole run, CPU seconds | 110, 111, 109 | 108, 106, 107 |
| The fleet by zone after a correction, ms | 8.2, 7.7, 10.1 | 10.0, 8.1, 14.5 |
| A meter alone after a correction, ms | 6.7, 7.2, 7.5 | 8.5, 7.7, 7.7 |
| Listing metrics again, ms | 1.6, 2.4, 2.4 | 4.6, 2.8, 2.4 |

## 0.8.0 beside 0.7.0

Here the two releases took turns on an idle machine, and every check passed. These figures compare only with each other.

| | Commit | 0.8.0 | 0.7.0 |
| --- | --- | --- | --- |
| [Remote write](../docs/benchmarks.md#a-small-cluster), M points per CPU-second | 5322d7de | 0.80, 0.74, 0.74 | 0.68, 0.82, 0.71 |
| Its p99 wait, ms | | 22, 22, 21 | 25, 20, 23 |
| Loading 34M points of [history](../docs/benchmarks.md#years-of-history), s | ad001b8d | 15, 15, 12 | 11, 11, 11 |
| Its CPU seconds | | 42, 39, 35 | 36, 33, 34 |
| The fleet's year by zone, first query, ms | | 44, 41, 40 | 49, 41, 42 |
| A meter's year, first query, ms | | 8, 7, 8 | 9, 8, 7 |

History had `--meters 300 --months 13 --flush-days 10 --warmup 10s --first 5`.
