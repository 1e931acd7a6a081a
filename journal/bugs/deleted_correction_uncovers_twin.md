# Deleting a correction uncovered the other replica's bad reading

**Found by** an independent test of HA pairs. 0.7.0 has it too.

**Cause.** The [search for twins](pair_twin_uncovered.md) wants a deleted sample of an earlier replica nearby. The correction had made that one a void, which it did not count.

**Fix.** A void counts as a scrape there, as it does in reads.

**Test.** `PairReadsTest.aDeletedCorrectionUncoversNoTwin`.
