# Remote write's tail was the first flushes

## The problem

[At the full shape](write-path-of-0.7.0.md), remote write's p99 was 408, 98 and 190 ms against an aim of 80. Nearly all of the slowest requests came in the same four seconds of each run.

## Finding it

A slice of about 20 storage nodes, 1,600 regions and 0.4M samples/s had a p99 of 40 ms on six cores, and 45 on four. Four give each node the share that it has at the full shape.

We first suspected the gateway, whose share a slice makes smaller. One with its full 10M series and 1M samples/s paused for only 2 to 8 ms once it was warm, so that was wrong.

The slice had barely begun to flush when its runs ended. With `--topic-budget 96MiB` it begins after 40 s, and the tail appeared in exactly those two seconds.

The log gives regions their turns to flush by the fullest topic's bytes, so every topic gave its first turns at one moment. Half of the nodes then ran their first flush together, interpreted and with their compilers at work.
Collections that take 4 ms took up to 34 for lack of a core. Later turns also came in step, at each 0.5% of the budget. Lines had been measured after remote write on the same cluster, and so never met a first flush.

## The change (46858c52)

Each topic's round is longer by up to 12% of the budget, and its steps are out of phase with the others'. So first flushes begin between 10 and 22% of the budget, and some regions' first files are smaller.

| | p99, ms | Longest wait, ms |
| --- | --- | --- |
| Before | 66, 111, 74 | 266, 181, 162 |
| After, one run just before the third of those | 49 | 74 |

The runs lasted 60, 21 and 45 s, and the second was profiled. The last pair cost the same: 0.249M and 0.252M points per CPU-second. Remote write alone was not run again at the full shape.
