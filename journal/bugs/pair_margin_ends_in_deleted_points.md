# A pair's margin could end among deleted points

**Found by** an independent test of [the fix that brought it](fast_pair_fails_short_query.md), 2cdad886. After a delete of over 8,192 points of each copy, one window counted 99 in an instant
query and 100 in a range query.

**Cause.** `Margins` bisected for a margin that was both light and had enough samples. Where none was, it took the narrowest heavy one, which could hold no sample at all. Deleted points, stale markers,
rewrites and [long texts](pair_long_text_depends_on_range.md) all weigh without counting.

**Fix** (0b6a381d). A margin grows by light slices until it has enough samples, whatever they weigh together. Falling back on the whole reach would have been shorter, but would refuse
short queries of a fast pair again, beside any delete.

**Test.** `PairReadsTest.pointsThatAreDeletedBesideARangeDoNotChangeWhatItShows` failed without the fix. The script holds with and without its control.

**Cost.** A read passes through the deleted points beside its range, a slice at a time. No format changed.
