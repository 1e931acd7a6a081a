# `restore --match` put one spelling's history into the other's series

Found by an independent test of [spellings in files](../spellings-in-files.md) (15769935), which caused it. No release had it.
Both spellings of a site were deleted by mistake, and the second resumed first. The restore then mixed the two.

**Cause.** A delete now frees a name, and the restore went by the names in the backup.

**Fix.** Its lines state the spelling that the backup records, and the region decides. A renamed series keeps its name unless its own spelling has the plain one by now.

**Cost.** A pass over the chunks' headers of the matching series, and some tens of bytes for each one of a region that has a spelling.

**Test.** `ImportOrderTest.aRestoredSeriesJoinsItsOwnSpelling`, and `StoredSpellingsTest.aRestoredRenamedSeriesJoinsItsSpellingOrKeepsItsName`.
