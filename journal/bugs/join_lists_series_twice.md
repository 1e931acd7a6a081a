# A join listed a series twice

Found by an independent test of clients and connectors.

**How it showed.** 3,000 label sets came as 3,333 series from `query_range`, and as 3,018 lines of an export.

**Cause.** A join in a region yields a series in pieces if a label that it drops has changed. Only the pieces of one chunk were joined.

**Fix.** A large range query joins neighbours after its sort. JSON lines of such a join are computed in memory, or in parts.

**Cost.** Those exports no longer stream.

**Test.** `QueryExportTest.aJoinGivesEachSeriesOnceThoughALabelThatItDropsHasChanged`.
