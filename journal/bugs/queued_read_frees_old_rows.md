# The wait for a place used up a read's minute, and old rows passed the limit

**Found by** an independent test of [24f42ca4](backlog_frees_other_regions_series.md), which made it easier to reach. No data is lost.

**How it shows.** Four regions move to a node, and each needs 40 s to read its older files. The fourth waits 40 s for a place. From 20 s into its own read, 10 of 10 writes of 100 new series
are stored under a limit of 250, and none is charged. The script held with three regions, and before 24f42ca4. By reading, five regions showed it then.

**Cause.** `KnownSeries.Table.readBackTo` started the minute when the read was wanted, not when it got a place.

**Fix.** The minute starts when the read gets its place, and its end [frees only what would fit](unreadable_file_lets_old_rows_pass.md).

**Cost.** A large backlog of known series gets 503 for as long as its region's read is queued. With 120 regions on a node that need 40 s each, that is up to 27 minutes.

**Test.** `SeriesCensusTest.theWaitForAPlaceIsNoPartOfAReadsMinute`, seen to fail without the fix.
