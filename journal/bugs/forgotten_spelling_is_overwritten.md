# A forgotten spelling was overwritten

Found by the author of [spellings by series](../spellings-by-series.md), as what remained of [spellings_cap_merges_series](spellings_cap_merges_series.md).
With 50,000 names before and 35,000 between them, `grid power_max=2` replaced `grid_power max=1`. Both got 204.

**Cause.** A region's memory of spellings was bounded, and it took a forgotten series for a new one.

**Fix** (15769935). [Files record spellings](../spellings-in-files.md), and a name in doubt is looked up there. That record has the options and the costs.

**Test.** `StoredSpellingsTest.howeverManyNamesCameBeforeAndBetween` and `onlySeriesThatClashAreRenamed`, and `SpelledNamesTest`.
