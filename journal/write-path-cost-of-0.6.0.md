# What 0.6.0's fixes cost on the write path

835166c9 against 92a14337, three alternating runs each on an idle machine of 32 cores, with `tools/bench/side-by-side skerry` and
`--series 1M --check-sites 20 --warmup 12s --duration 15s`. Every run's check passed. The fixes were measured together, and each commit used its own generator.

| M points per CPU-second | 835166c9 | 92a14337 | Median p99, ms |
| --- | --- | --- | --- |
| Grouped lines | 3.37, 4.80, 4.59 | 4.37, 5.21, 4.86 | 27 and 27 |
| `--shuffled --gzip` | 4.20, 4.85, 4.81 | 4.27, 4.09, 4.11 | 26 and 30 |
| `--shuffled --remote-write` | 0.78, 0.92, 0.84 | 0.91, 0.82, 0.89 | 51 and 51 |

Gzipped lines cost about 15% more, and the other two no more than the runs differ. The gateway's share of the gzipped load rose by 23%. The likely cause is the
[second pass over a gzip body](bugs/gzip_fast_path_drops_members.md), which was not profiled. The later fixes to [pipelining](bugs/steady_pipeline_is_refused.md) were not measured.

## With the later fixes

835166c9 against 2713b24f, by the same method. The three loads of a run shared one cluster, and there was no untimed round first. All 18 checks passed.

| M points per CPU-second | 835166c9 | 2713b24f | Median p99, ms |
| --- | --- | --- | --- |
| Grouped lines | 3.25, 4.23, 4.17 | 4.12, 4.30, 3.77 | 31 and 31 |
| `--shuffled --gzip` | 3.79, 3.76, 3.38 | 3.20, 3.15, 3.12 | 30 and 34 |
| `--shuffled --remote-write` | 0.82, 0.77, 0.82 | 0.75, 0.69, 0.73 | 53 and 56 |

Gzip's loss is as before. Remote write now gets 11% fewer points, with the gateway's share up by 12%. It was not profiled; the likeliest causes are the
[bounds on what a write becomes](bugs/empty_series_hold_large_parser.md) and [on long names](bugs/frame_of_long_names.md). Fixes after 2713b24f were not measured.

## At effa5469

The same method, with no untimed round. All 18 checks passed.

| M points per CPU-second | 835166c9 | effa5469 | Median p99, ms |
| --- | --- | --- | --- |
| Grouped lines | 3.44, 4.72, 4.88 | 4.67, 4.40, 4.09 | 27 and 28 |
| `--shuffled --gzip` | 3.71, 3.72, 3.51 | 3.28, 3.24, 3.38 | 31 and 30 |
| `--shuffled --remote-write` | 0.80, 0.89, 0.78 | 0.80, 0.76, 0.72 | 47 and 48 |

| Medians | 835166c9 | effa5469 | Ratio | The runs' ranges |
| --- | --- | --- | --- | --- |
| Grouped lines | 4.725 | 4.399 | 0.93 | overlap |
| `--shuffled --gzip` | 3.715 | 3.278 | 0.88 | do not overlap |
| `--shuffled --remote-write` | 0.797 | 0.764 | 0.96 | overlap |

Gzip gets 12% fewer points per CPU-second, and the gateway's median CPU per point rose by 25%. Remote write gets 4% fewer, with the gateway's CPU per point up by 8%.
Its median is just below the start's range, but the gap is smaller than that range. Grouped lines differ by less than the runs do. However, the start's first
grouped run (3.44) was the machine's first and was slow, as in both earlier measurements, and its other two beat all three of the candidate's. Nothing was profiled.

## At 76d93cc4

The same method, with no untimed round. All 18 checks passed. Nothing was profiled.

| M points per CPU-second | 835166c9 | 76d93cc4 | Ratio of medians | Median p99, ms |
| --- | --- | --- | --- | --- |
| Grouped lines | 3.55, 4.18, 4.49 | 4.67, 4.03, 4.01 | 0.96 | 28.5 and 28.3 |
| `--shuffled --gzip` | 3.69, 3.44, 3.78 | 3.29, 3.56, 3.25 | 0.89 | 30.4 and 30.9 |
| `--shuffled --remote-write` | 0.76, 0.69, 0.87 | 0.84, 0.77, 0.82 | 1.07 | 55.7 and 49.2 |

The runs' ranges overlap for all three loads, and only gzip's median lies outside the start's range. The gateway's median CPU per point rose by 17% for gzip
and 7% for grouped lines, and fell by 7% for remote write. The start's first grouped run was again its slowest.

## At 661366e3

The same method, with no untimed round. All 18 checks passed. It includes the [sweep after a pause](bugs/backlog_after_pause_undoes_correction.md), and not the last change to the flusher's order, 566cb91c.

| M points per CPU-second | 835166c9 | 661366e3 | Ratio of medians | Median p99, ms |
| --- | --- | --- | --- | --- |
| Grouped lines | 2.76, 4.26, 4.31 | 4.08, 4.52, 4.78 | 1.06 | 29.2 and 27.1 |
| `--shuffled --gzip` | 3.15, 3.49, 3.36 | 3.24, 3.40, 2.91 | 0.96 | 29.3 and 30.4 |
| `--shuffled --remote-write` | 0.84, 0.83, 0.76 | 0.80, 0.75, 0.80 | 0.96 | 55.2 and 51.6 |

The runs' ranges overlap for all three loads.

## The five together

| Median points per CPU-second, over 835166c9's | 92a14337 | 2713b24f | effa5469 | 76d93cc4 | 661366e3 |
| --- | --- | --- | --- | --- | --- |
| Grouped lines | 1.06 | 0.99 | 0.93 | 0.96 | 1.06 |
| `--shuffled --gzip` | 0.85 | 0.84 | 0.88 | 0.89 | 0.96 |
| `--shuffled --remote-write` | 1.06 | 0.89 | 0.96 | 1.07 | 0.96 |

Gzip lost every time: 4 to 16% of its points per CPU-second, which is 4 to 19% more CPU per point. Remote write's loss of 11% did not repeat. Its ratio
falls on both sides of 1, and the start's own runs span 0.69 to 0.92, so a cost of a few percent is neither shown nor ruled out. Nor is one for grouped lines,
where the slow first run counts against the start. The candidates differ, so these are not five repeats of one comparison.
