# A bucket's note overrode a later correction

**Found by** an independent test of the fix that [noted which samples show](rollup_changes_increase_of_corrected_pair.md), which brought it. No release had it.

**How it showed.** A skewed pair had a gap and a restart just after the rolled-up times. The raw period was lengthened, and the noted sample corrected. An export showed the correction, but `increase` stayed 37.25, where a twin with no rollup gave 12,059 or 24,069.

**Cause.** The notes `SHOWS` and `SHOWN_AS` kept the join's verdict, which no later write could change.

**Fix.** Both are gone. Where the next samples would lack one or have other values, the rollup keeps what the verdict rests on: each copy's last samples within the pair's interval, at most 256, in the column `NEIGHBOURS`. A read joins them with the raw copies, and shows none of them. They go with their buckets, and the next rollup replaces them.

**Cost.** About seven numbers for each such sample, and only for series with such a difference. Their buckets may be stored twice, for readers of counters and for the others.

**Not chosen.**

- Passing over the note where there is a correction, or where the sample has changed. The twin still borrows the peak for a correction to 15, and for one to 10,005 it moves two other samples. Only the samples before can tell.
- Closing an interval after the buckets to writes. With an interval longer than the raw period that would refuse live points.

**Left.** A series that needed no neighbours when it was rolled up has none. A later correction within an interval of its buckets shows, but is judged for skew by the raw samples alone, as in 0.9.0.

**Test.** `PairCountersTest.aCorrectionJustAfterTheBucketsCountsAsIfNothingWereRolledUp`. Three of its five values failed before.
