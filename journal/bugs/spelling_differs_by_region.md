# Regions gave one name to different spellings

Found by an independent test of the manual's caveats. Half of 40 sites sent `grid_power max` and half `grid power_max`. The name gave 10 sites of one half and 11 of the other, and its delete left 19 series.

**Cause.** Each region gave the name to the spelling that reached it first, though no two of these series had the same labels.

**Fix.** Spellings are remembered [by series](../spellings-by-series.md). Two that clash have the same labels and so the same region, and no other series is renamed.

**What remains.** Once a region has seen 32,768 such series, its further ones go by db and name, and this bug is back for them. The [record](../spellings-by-series.md#the-bound) has the argument, and the one design that would end it.

**Cost.** As for [other dbs](other_db_renames_metric.md).

**Test.** `SpellingsTest.seriesWithOtherLabelsDoNotClash`, `RenamedFieldsTest.buffersAndFilesHaveEachSeriesUnderItsName` and `ClashingNamesTest`. `FidelityTest`'s model went by region and name, and now goes by series.
