# An edited export went back to its renamed series

Found by an independent test of [spellings in exports](imported_series_has_no_spelling.md) (5ddd5014), which caused it. No release had it. An operator exported `NAME::grid`, took `::grid` off, imported the file and deleted the old name. The points were gone.

**Cause.** The line still stated its spelling, so the region renamed it again.

**Fix.** An export states no spelling for a renamed series, whose name has it already. It costs nothing.

**Test.** `ImportOrderTest.anImportedSeriesKeepsItsSpelling`.
