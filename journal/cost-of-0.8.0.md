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

## Remote write and history

On the same kind of machine, b548eec5 and 28810886 took turns at the manual's [remote write](../docs/benchmarks.md#a-small-cluster), and at loading a year of 200 meters with `tools/bench/history warm`.

| | 0.7.0 | With the fixes |
| --- | --- | --- |
| Remote write, M points per CPU-second | 0.661, 0.784, 0.656 | 0.628, 0.636, 0.722 |
| Its p99, ms | 29, 21, 23 | 26, 23, 22 |
| Loading 21M points, the storage node's CPU seconds | 13.3, 12.6, 10.4 | 16.7, 11.3, 10.7 |

History's queries were not measured. Each run was given 60 s, which ended it before it had printed any, on both builds.
