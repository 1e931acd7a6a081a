# A limit that was set again refused stored series

Found by an independent test of deletes, retention and tokens.

**How it showed.** An operator lifted a token's limit on new series for a roll-out, and set it again. For up to an hour, the 500 series of the
roll-out got 400 as new.

**Cause.** A leader read a region's series once, and then learnt only of those that a limited token had paid for. Series from an unlimited
token, an import or unchecked rows were missing until the table expired.

**Fix** (b601ca5b). Before a leader calls a series new, it takes a snapshot and reads what lies beyond the last one: files that it has not seen, and the
streams that each buffer has gained (`RegionExtent`). Questions that arrive meanwhile share the next read. If the region cannot be read within
1 s, the leader says that it is unsure, and a write that would not fit gets 503 in place of 400.
[The fuller entry](parallel_writes_count_series_again.md) has the rest, and the cost.

**Tests.** `SeriesLimitTest.seriesThatWereBegunWhileTheLimitWasLiftedAreKnown` and `seriesThatAnotherTokenBeganCostNothing`, which fail on the old code.

**Considered and dropped.**

- *Drop the tables when a limit is set.* That mends the script, and not another token's series.
- *Read the whole region again before each refusal.* While a sender leaks, every request would cause that for every region.
- *A hook where a buffer begins a series.* Buffers are indexed lazily, by whichever thread first needs them, and every write would pay for it.
- *Replace the table after each flush.* Files are read only for the last two days, so a backfill of older points would have been new again at each flush.
