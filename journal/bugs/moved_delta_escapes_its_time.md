# A moved delta escaped exports, deletes and corrections

Found by an independent test of the [fix for deltas](otlp_deltas_overwrite.md) (39ae50c4), which caused it. No release had it. An export or a delete from a delta's time missed it, and a correction of 5 to 7 summed to 12.

**Cause.** The delta was moved back by under a millisecond, in the belief that it stayed in its own. Reads round down, so it showed in the one before.

**Fix.** Deltas keep their time again. Moving them forward would have mended exports and deletes, but not corrections or [resends](delta_resent_across_finalize_doubles.md).

**Cost.** Deltas of several workers without an instance id replace each other, as in 0.7.0.

**Test.** `OtlpTest.aDeltaKeepsItsTimeWhateverItsStart`.
