# A large region renamed a series that clashed with none

Found by the author of [spellings by series](../spellings-by-series.md), as what remained of [spelling_differs_by_region](spelling_differs_by_region.md).
After 32,768 other series, two sites spelled `grid_power_max` differently, and the name gave only one of them.

**Cause.** With no room for more series, a region went by db and name.

**Fix** (15769935). [Files record spellings](../spellings-in-files.md), so a region goes by series at any size.

**Test.** `StoredSpellingsTest.howeverManyNamesCameBeforeAndBetween`, and `SpelledNamesTest`.
