# What 0.6.0's fixes cost on the write path

835166c9 against 92a14337, three alternating runs each on an idle machine of 32 cores, with `tools/bench/side-by-side skerry` and
`--series 1M --check-sites 20 --warmup 12s --duration 15s`. Every run's check passed. The fixes were measured together, and each commit used its own generator.

| M points per CPU-second | 835166c9 | 92a14337 | Median p99, ms |
| --- | --- | --- | --- |
| Grouped lines | 3.37, 4.80, 4.59 | 4.37, 5.21, 4.86 | 27 and 27 |
| `--shuffled --gzip` | 4.20, 4.85, 4.81 | 4.27, 4.09, 4.11 | 26 and 30 |
| `--shuffled --remote-write` | 0.78, 0.92, 0.84 | 0.91, 0.82, 0.89 | 51 and 51 |

Gzipped lines cost about 15% more, and the other two no more than the runs differ. The gateway's share of the gzipped load rose by 23%. The likely cause is the
[second pass over a gzip body](bug-gzip_fast_path_drops_members.md), which was not profiled. The later fixes to [pipelining](bug-steady_pipeline_is_refused.md) were not measured.
