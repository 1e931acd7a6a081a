Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# A pair whose polls were over 32 minutes apart was counted twice

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md), which brought it. Both replicas polled every 2 hours, 40 minutes apart, and 12 polls added up to 24.

**Cause.** A sample was judged only by what lay within 32 minutes.

**Fix** (0b6a381d). A sample with nothing that near is judged by its neighbours within 38 hours, which is a daily poll and a half. It is a twin only if both replicas are seen to poll slowly, going by
the shortest step beside it, so that an irregular series loses nothing. `SlowPairs` puts such series off to a second scan, so other reads open no more files than before.

**Tests.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce` has polls of 2 and 24 hours, and `aSlowPairShowsTheSamePointsInEveryRange` compares short reads with a whole one. Both failed without the fix.
The script holds with and without its control.

**Cost.** A read decodes a pair's range once more, to look for a lone sample. One that finds any, as in hourly polls or a series' very first sample, opens the files within 38 hours. With all of 0b6a381d, the fastest of 60
queries of 2,000 pairs took 190 to 280 ms, against 145 to 165 ms before. That was one run each, on a machine that was busier for the second.

**What is left.** Polls that are rarer than daily were [mended later](weekly_pair_counted_twice.md). Without a bound, each new series would make a short query open every file of its region.
The very first poll shows twice until there is a second: one sample from each replica could as well be two polls.

**A wrong guess.** The reach was first 26 hours. A daily poll then showed twice beside a missed one, whose other neighbour was 34 hours away.
