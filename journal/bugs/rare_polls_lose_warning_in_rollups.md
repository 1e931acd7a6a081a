# Rare polls lost their warning in exports and rollups

**Found by** an independent test of [the fix](upgraded_pair_counts_daily_polls_twice.md) that added the warning. Daily polls, 40 minutes apart, counted twice in silence in a CSV export, and in every query once they were rolled up. 0.9.0 never warned.

**Cause.** Only a query that the gateway evaluates whole looked at the scan's report. A rollup took away the copies that gave rise to it.

**Fix.** From format level 7, a bucket that is made of such polls has a note, the column `DOUBTED`. A read that meets one reports it as it does the raw polls. Coarser rollups, exports and restores carry it, and it goes with its bucket.
An export adds the warning to its header, if that has not gone. Otherwise it follows the last byte, behind a mark that the client chose, and `skerry export` takes it off and prints it.

**Cost.** A point for each such bucket. Results that meet one are never cached. Once a rollup has met such polls, it notes that series' other new buckets too.

**Not chosen.** Leaving such a series raw would hold its files back for good.

**Tests.** `PairCountersTest.rollupsKeepTheDoubtAboutPollsThatAreRarerThanDeclared`, `PairCopiesTest.weeklyPollsThatAreDaysApartCountOnceWithADeclaredInterval` and `ExportBodyTest`.
