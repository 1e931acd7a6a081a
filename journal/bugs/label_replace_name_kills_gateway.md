# A long name in `label_replace` ended the gateway

**Found by.** An independent test of files and reads, on real processes.

**How it showed.** A target name of 16,000 characters over 200,000 series ran a default gateway out of heap.

**Cause.** Only the new value was charged, not the name or the copy of the other labels. `label_join` shared the mistake.

**Fix.** ce53adea, with [the join's labels](group_left_labels_fill_gateway.md), where the cost is too.

**Test.** `LimitsTest.labelsThatAreCopiedToEachSeriesAreCharged`, for both functions. It fails without the fix.
