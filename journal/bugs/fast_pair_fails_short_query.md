# A short query of a fast pair was refused

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md), which brought it. A pair sampled at 500 Hz, and a query of one second failed the limit on a series' points.

**Cause.** The choice between replicas held 32 minutes of both copies on either side of the range.

**Fix** (2cdad886). Between two copies, only the four nearest samples of each on either side can bear on a point. `Margins` keeps a margin whole if it has
at most 8,192 points, and otherwise bisects for a narrower one that still has four samples. Stale markers do not count towards them. What shows is the same.

**Test.** `PairReadsTest.aShortReadOfAFastPairHoldsLittleAndShowsTheSamePoints` compares short reads with a whole one under a limit on points, and failed without the fix.
The script holds, with and without its control.

**Cost.** The margins of an ordinary pair are decoded once more, and those of a fast one a few times in part. That was not measured.

**A wrong guess.** The first version trusted a stretch's reader to return false past its `weightMax`, and the test still failed. `Margins` now checks the weight itself.
Reading the margins in parts was set aside untried, since `Windows` is slow on stretches that overlap.

**Still open.** With three copies in reach (a third replica, or unmarked points from 0.5.0 or an import beside both replicas) the margins stay whole, so such a query
can still be refused. There the shown neighbours of a point are themselves a choice, and may be any number of samples away. To try: narrow each copy to the margin that
those before it need, plus four samples.
