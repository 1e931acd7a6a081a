# Points in random order exported in quadratic time

**Found by** an independent test, from [the notes on exports](../export-speed.md). 125,000 unflushed points in random order of time took 0.43 s of CPU to export, and ten times as many 16 s.

**Cause.** A buffer's series was cut into stretches in the order of its writes. Each then spanned all its times, so every window read them all.

**Fix** (c683c5a9). If stretches would be read more than four times each, `RowsByTime` cuts the series by time: a sample gives buckets, one walk counts them, and further walks list 4 MiB of rows each, or a 64th of the series if that is more. The script's 1.25M points now take 2.0 to 2.6 s, and its 125,000 take 0.22 to 0.26 s, on a loaded machine. In order, 1.25M take 0.5 s.

**Tests.** `AwkwardReadsTest.shuffledPointsAreReadAFewTimesEach` counts the work, and failed without the fix. `aBufferedSeriesOfAnyOrderAndAnyStreamsMatchesTheModel` compares seeded series with a map.

**Cost.** Such an export holds up to 8 MiB more. Series in order are cut as before.

**What failed.** The first version had lists of a fixed size, which is still quadratic, with a small factor. `RewrittenPointsTest`, whose batches are tiny, went from 6 s to 49 s and showed it.
