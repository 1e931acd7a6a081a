# Measuring the table

## The problem

The first table had runs of 12 s. They covered flushes and no compaction, VictoriaMetrics came from other sittings, and
half of the baseline's cells were empty. Once the generator printed the files that a run spanned, a run of 75 s at 8M
points/s showed 134 flushes and still no compaction: 24 regions need about 900M points before each has eight files.
That run made 5.2M points per CPU-second, which would have been a flattering figure to publish.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How to reach compaction | A higher rate, a longer run, or a smaller buffer | 192 MiB, for 90 to 112 s. At 12M points/s, six cores shared with the generator fell 4 s behind. At 10M in requests of 100 lines the p99 was 122 and 158 ms. Longer runs did not fit in an hour |
| One store at a time, or several | Three rounds of every cell take over three hours in a row | Four lanes at once, shifted each round. It lowers every figure and raises the waits, by an amount that was not measured |
| Which day a workload writes | Later than the last, or earlier | Earlier. A later day ends the window before it, and would charge that merge to the wrong row |
| QuestDB's settings | Workers that nap sooner; those with larger pages and look-ahead; fewer workers | Unchanged. They gave 1.9M, 1.3M and 2.1M on a busy machine, between two runs of the old settings at 2.4M and 1.7M |
| VictoriaMetrics's warm-up | 5, 25 or 35 s | 35 s. After 5 s it was still creating series and made 0.06M. After 25 s it had only just seen them all |

## What the longer runs showed

The first profile that included compaction put it at 19% of the cluster's CPU, and the dense coder alone at 12%. Merges within a
window have since coded densely only where a probe shows a gain (`98f5804`).

The first row fell from 4.48M in the old table to 3.91M, and the lead over QuestDB without sync from 2.3 to 1.8. Compaction, the
smaller buffer and the crowded machine all changed at once, so the fall cannot be shared out among them. The baseline, measured the same way,
is at 3.21M.

## What went wrong

- Lowering the rate to 7M did not keep shuffled requests of 100 lines under a p99 of 100 ms: 68, 115 and 173 ms. The host was
  contended in the third round, but hardly in the second. The rate that was published had not been rehearsed, and the sitting was not repeated.
- QuestDB failed its row count with 250 fields in every round. Two earlier runs had shown this, and I read only their speed.
