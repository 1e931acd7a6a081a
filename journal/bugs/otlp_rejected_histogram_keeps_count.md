# An OTLP histogram that retention rejected kept its count and sum

Suspected from the code, and reproduced in a test of the parser. With a shorter period for `_bucket` or `_sum`, an old point counted as rejected, but the series before the expired one were stored. Summaries did the same.
Too many labels [no longer do that](otlp_miscounts_rejected_histograms.md).

**Cause.** Each series was checked only as it was added.

**Fix.** All of a distribution's series are checked before the first is added.

**Cost.** A late point whose buckets have expired now stores no count or sum either. Its sender is told, as before.

**Test.** `ExpiryTest.aRejectedDistributionStoresNoneOfItsSeries`, which failed without the fix.
