Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# A pair that polled less often than daily was counted twice

**Found by** reading, as what [the last fix](rare_pair_counted_twice.md) left, and then shown on real processes. Both replicas polled weekly, an hour apart, and 8 polls added up to 16.

**Cause.** A sample is a twin only if its replica is seen to poll slowly, and its neighbours were looked for within 38 hours.

**Fix** (0a56e541). A third round of the scan reaches 550 days. It takes only a series with a sample that has no other of its replica within 38 hours, and has one of an earlier replica between 32 minutes and 38 hours away.
A new series' first scrape is no such sample. A delete looks as far for such a series' twins.

**Tests.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce` has polls of 2, 7 and 30 days, and `aSlowPairShowsTheSamePointsInEveryRange` of 3. Both failed with the old reach. The script holds with and without its control.

**Cost.** A read or a delete that meets such a sample opens the files of 550 days on either side. A target that each replica reached just once, hours apart, causes that too.

**What is left.** Replicas that poll [over 38 hours apart](pair_days_apart_counted_twice.md).
