# Regions gave one name to different spellings

Found by an independent test of the manual's caveats. Half of 40 sites sent `grid_power max` and half `grid power_max`. The name gave 10 sites of one half and 11 of the other, and its delete left 19 series.

**Cause.** Each region gave the name to the spelling that reached it first, though no two of these series had the same labels.

**Fix.** Spellings are remembered [by series](../spellings-by-series.md). Two that clash have the same labels and so the same region, and no other series is renamed.

It came back in regions with over 32,768 such series, which [has been fixed too](full_region_renames_by_name.md).

**Cost.** As for [other dbs](other_db_renames_metric.md).

**Test.** `StoredSpellingsTest.onlySeriesThatClashAreRenamed`, `RenamedFieldsTest.buffersAndFilesHaveEachSeriesUnderItsName` and `ClashingNamesTest`. `FidelityTest`'s model went by region and name, and now goes by series.
