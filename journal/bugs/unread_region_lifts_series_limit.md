# Rows passed the limit on new series while a region's recent files could not be read

It is what the fix for [failovers](failover_lifts_series_limit.md) left. 0.7.0 to 0.9.0 have it. No data is lost.

**How it showed.** A region moved while reads of data files failed. After a second, four writes of 100 new series passed a limit of 250. The same happened while a sound first read took long.

**Cause.** Until that read ends the leader knew no series, so the whole live fleet looked like a leak. [The rule for old rows](unreadable_file_lets_old_rows_pass.md) would have given such a fleet 503 through a whole store outage, so every row passed.

**Fix.** The region's table of series needs no data file, and has every label set and every name of the files that it describes. The leader hashes both into an *outline*. A series whose labels or name it lacks gets the rule for old rows, and all others pass.

**Weighed, and not built.** Passing as many series as the manifest's files have would let one token use up the room of another's fleet. A sketch of each token's series at the gateway would not know them after a restart.

**Cost, and what is left.** A leader passes once over the table when it is first asked about a region. Known labels under another known name still pass meanwhile, as `unread_region_passes_known_names` shows. All rows do if the table has started again within two days, or the region cannot be read at all: nothing then tells a fleet from a leak.

**Test.** `SeriesLimitTest.aLeaderThatCannotReadItsRecentFilesPassesTheFleetButNoLeak`, and the script.

An independent check found that the script moved to `fixed/` unchanged and holds, and that `unread_region_passes_known_names` shows the rest by the same verdict.
