# New series of known labels and names passed the limit in an unread region

It is what [the outline](unread_region_lifts_series_limit.md) left, as its author noted. No data is lost.

**How it showed.** A region with 104 series moved while reads of data files failed. Four writes of 99 new series then passed a limit of 250, since the region had each one's labels and each one's name.
If the region's table had started again within two days, as a leak makes it do, every series passed.

**Cause.** Only the data files say which labels go with which name. Whatever the leader could not show to be new, it passed without end.

**Fix.** The manifest says how many series each file has. So a token may pass as many different series as the region's recent files and its buffers have together, and further ones get [the rule for old rows](unreadable_file_lets_old_rows_pass.md).
A token that sends only stored series never gets there. The count is by token, which a gateway now names, so a leak uses up no other's room. It needs no table.

**Tried in vain.** Calling every series of an unread region doubtful needs no outline at all. But then a fleet of known series got 503 for as long as the files failed, in both cases of `aLeaderThatCannotReadItsRecentFilesPassesTheFleetButNoLeak`.

**No rule can pass fewer.** Take any set of series that fits the outline and the files' counts. Files with just those series would have the same manifest and table, and there a refusal stops a known fleet in a store outage.
A series counts once for each file that it is in, so the bound is loose where a region has many recent files. A record of the series outside the files would tighten it, at a cost to every flush. That was not built.
A leader that cannot read the region at all knows no count either, so by the same argument all series pass there.

**Cost.** An unread region remembers a hash of each series that has passed, in the memory that its table of hashes would take. Gateways of 0.9.0 name no token, and share one count.

**Test.** `SeriesLimitTest.aLeaderThatCannotReadItsRecentFilesPassesNoMoreSeriesThanItHas`.

**Open.** The limit can still be passed by that bound. `unread_region_passes_its_size` shows it.
