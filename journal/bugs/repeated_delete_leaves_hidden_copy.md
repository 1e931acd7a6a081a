# A repeated delete succeeded and left a replica's sample

**Found by** an independent test of HA pairs of 0.9.0.

**How it showed.** A backlog wrote b's sample into a deleted range, and a's twin lay just outside. The same delete again got 204, and `{replica="b"}` still had the sample.

**Cause.** A repeat succeeds if its selection is empty. `RegionView.storesAny` asked the joined series, in which that sample is hidden.

**Fix.** If the joined series has nothing, it also asks the copies as they are stored. That is a second scan of an empty selection.

**Test.** `PairRemovalsTest.aCopyIsStoredThoughItsTwinOutsideTheRangeHidesIt`.
