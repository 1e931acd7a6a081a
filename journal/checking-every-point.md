# Checking every point without storing any

## Problem

A benchmark run writes hundreds of millions of points, and a figure only counts if they all read
back. Keeping them would take more memory than the store under test. The load also has to be uneven
and untidy (late data, corrections, resends, churn), and cheap enough not to be the bottleneck.

## Options

| Option | Verdict |
| --- | --- |
| Keep a sample of the series | Not built. A lost batch of one row, the usual size in a shuffled request, would almost always slip through |
| A count and a hash for each series | Not built. It cannot allow for a write in doubt, and says only that something differs |
| Make every point a pure function of its place in the stream, and the mapping invertible | Built |

The stream is arithmetic. Fleets take turns in a cycle of 101, and a shuffled fleet uses an affine
permutation, whose inverse is another one. So from a point that an export returns the checker computes
its batch, and looks up one byte: acknowledged, in doubt, corrected. It works a zone at a time.

On a shared 32-core machine the generator sent 23M points/s to QuestDB on 1.7 cores, and the checker
read 21M points back from VictoriaMetrics in 2.2 s.

## Decisions that keep it honest

- The permutation changes with every pass. With a fixed one, a store that numbers series as it meets
  them would walk its memory in order, and "shuffled" would cost it no cache misses.
- Shuffled remote write scatters a device's fields over different requests, as Prometheus's queues do.
  Keeping them together would let Skerry rebuild ten-field rows that real senders do not give it.
  This made remote write the weakest row of the table, at about an eighth of line protocol.
- A batch is corrected only if its first sending was never in doubt. Otherwise a late first copy could
  rightly undo the correction.
- CPU time runs on until the store has flushed and gone idle, after the warm-up as well as after the
  measured part. QuestDB without sync acknowledges far ahead of applying its log: on a quiet machine
  it needed 17 to 21 s to finish 12 s of writes.

## Setting QuestDB up

Its first figure in sync mode was 0.32M points per CPU-second, against 0.78M to 0.91M in the starting
design. The first guess was that late data hurt it. It was not the main cause. Single runs, 3M series,
12 cores of a shared machine:

| Set-up | Sync and dedup | No sync |
| --- | --: | --: |
| Default pools | 0.45M | 2.39M |
| The same, 12 connections in place of 32 | 0.41M | |
| The same, with no late data, corrections or churn | 0.40M | |
| The same, and with even traffic | 0.55M | |
| 1 query worker, 2 write workers, no materialized views | 0.81M | 2.70M |
| The same, with 4 network workers | 0.56M | 2.54M |

Idle workers spin, so the script uses the best row. Leaving the defaults would have nearly doubled
Skerry's lead over sync mode for no good reason.

## Fitting the table into half an hour

A fresh store for each cell spent most of its time warming up, and compilers were still a sixth of
Skerry's CPU after 30 s. So a store now runs all its workloads in a row, each with new series on a day
of its own. On the one disk, QuestDB without sync spent longer finishing than writing, so it was given
memory for its data; its figure for grouped batches rose from 1.73M to 1.97M. Skerry is driven at a
fixed rate, because its figure counts only while the p99 wait is under 100 ms.

The first attempt lost every VictoriaMetrics figure. It took up to 30 s to go idle after each phase,
overran its time-out, and the script prints its summary only at the end.
Two of its rows were measured again afterwards, with its data in memory; the grouped row is from an
earlier sitting, on disk. The one run of the whole peak also overran its time, after the moves.
