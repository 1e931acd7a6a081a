# Listings failed after a delete in a series of long texts

**Found by** an independent test of c683c5a9. After one of 80 texts of 200 KB was deleted, listings of series and labels that reached the region got 422. 0.5.0 has it too.

**Cause.** To learn whether a partly deleted chunk has points left, `ErasingScan` read it with its text, which counted against the query's memory.

**Fix** (f52457d3). It reads without text. There is no cost.

**Test.** `AwkwardReadsTest.aListingHoldsNoTextOfASeriesWithADeletedPoint` failed without the fix.

**What remains.** `Copies`, `Margins` and `Overwritten` also read into columns that keep text. No failure was shown there, and they were not changed.
