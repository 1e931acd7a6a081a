# A gateway that missed a finalize deleted another spelling

Found by an independent test of the fix for [influx_delete_takes_other_spelling](influx_delete_takes_other_spelling.md). It was never released.

**How it showed.** A finalize raised the level and then got 503. One gateway wrote two spellings at level 5. Another could not read the store, stayed at level 4, and deleted both.

**Cause.** The delete skipped its check by the level that its gateway knew, which lags until a finalize is answered.

**Fix.** Below the newest level it asks the store, and gets 503 if that fails.

**Test.** `SavedClusterTest.aDeleteKnowsOfAFinalizeThatDiedHalfway`.
