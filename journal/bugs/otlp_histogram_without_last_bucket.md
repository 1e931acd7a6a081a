# An OTLP histogram without its last bucket was dropped

Found by an independent test of the clients. Micrometer's long task timers send as many counts as bounds. They got 200, and
none of their series was stored.

**Cause.** `OtlpSeries.addHistogram` wanted one count more, though it takes `+Inf` from the point's count and never reads that one.

**Fix** (610c2bd7). It takes both forms, at no cost.

**Test.** `OtlpTest.aHistogramMayLeaveOutItsLastBucket`.
