# Prometheus' own `rate` saw resets that skew had faked

**Found by** reading. Only Skerry's own functions of counters passed over such samples.

**Cause.** A remote read ignored its hints, so nothing told it that the series was a counter.

**Fix.** If the hints name `rate`, `irate`, `increase` or `resets` and a range, it gets the samples that those see in Skerry. A storage node of 0.7.0 understands the task, and gives the plain series.

**Test.** `PairCopiesTest.aRemoteReadForARateGetsNoResetThatSkewFakes`.
