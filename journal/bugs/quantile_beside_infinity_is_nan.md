# A quantile beside an infinity was NaN

Found by an independent test of queries in 0.7.0.

**How it showed.** The median of 1, 2 and +Inf was NaN.

**Cause.** The next value was multiplied by a weight of 0.

**Fix.** 59f319e6 returns the value itself when the weight is 0. To look for more, `ConformanceTest` was run once on the scripts of Prometheus 3.17.0-rc.0, without the one on unquoted names. That also mended buckets with `le="NaN"`, calendar functions of negative fractions, and the overflow in `rad` and `deg`.

**Test.** `AnswersTest.valuesAtTheEdgesAreRight`.

**Left as in Prometheus 3.14,** which the manual names. Its scripts want NaN from `min_of(NaN, 3)`, and those of 3.17 want 3. Durations of half a millisecond are rounded up only in 3.17. The other failures were new functions and syntax, which get an error, and positions in warnings.
