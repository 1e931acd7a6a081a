# Old rows passed the limit on new series while their files could not be read

**Found by** the independent test that found [the same with a slow store](old_rows_pass_series_limit.md). While reads of data files failed, 10 of 10 writes of 100 new series,
three days old, passed a limit of 250 uncharged. So they did once a read had taken over a minute.

**Cause.** Only the unreadable file says whether the series are known. A backlog of known series and a leak of new ones look the same, and both passed without end.

**Fix.** The leader calls them new, and says that it is unsure. A gateway stores as many as would fit if they were new, and answers 503 for the rest. It counts them apart, so they take no room from series that are surely new.
Once stored, they are known. The rules for quick and slow failures are gone.

This starts at the finalize, as `old_rows_pass_before_finalize` shows. At first it did not wait, and an independent test showed that a gateway of 0.7.0 charged such series, so that new ones that fitted got 400.

**Cost.** A backlog of series that have been silent for two days gets 503 past the limit's room, until the file can be read or the limit is raised. Its sender's queue waits behind it. None of it gets 400.
Each gateway counts for itself, so each can pass one more hour's worth during the fault.

**Test.** `SeriesLimitTest.whileOldFilesFailSeriesPassOnlyAsFarAsTheyWouldFitAndNoneIsLeftOut`, seen to fail without the fix.

| Not chosen | What it does to the backlog |
| --- | --- |
| 400, as in 0.5.0 | Agents drop it: [points are lost](backfill_counted_new_after_move.md) |
| 503 for all | One stray old row holds up [its sender's live series](old_row_and_bad_file_block_known_series.md) |
| Stored and charged | New series that fit [get 400](slow_store_charges_backlog_again.md) |
| Pass as many series as the unread files hold | Nothing, but in a large region that is no limit |
