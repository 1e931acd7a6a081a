# Late writes made a cached join time out

Found by an independent test of queries in 0.7.0.

**How it showed.** After 48 late readings, each refresh of a join whose partner read 20 days timed out.

**Cause.** The cache joins changed steps that would read the same points, but went by the window of the left side alone. So the partner was read 48 times.

**Fix.** In 3af6086e `Formula.spanMillis` takes the longest of a selector and its partners. The estimate of what an entry saves uses it too.

**Test.** `ResultCacheTest.changedStepsWhosePartnersReadTheSamePointsAreComputedTogether`.
