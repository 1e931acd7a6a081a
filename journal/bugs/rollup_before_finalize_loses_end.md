# A rollup before the finalize lost a pair's end

Found by an independent test of the fix for [rollup_ends_pair_early](rollup_ends_pair_early.md), which caused it. It was never released.

**How it showed.** At level 4 an ended series kept values for five more minutes.

**Cause.** The rollup read a marker with its delay, but only level 5 has a column for one that is delayed past the rewrite.

**Fix.** Below level 5 it reads as 0.7.0 did.

**Test.** `WholeBucketsTest.aPairStillEndsIfItIsRolledUpBeforeTheFinalize`, which fails without the fix.
