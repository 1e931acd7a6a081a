# The stored series of a backlog counted as new after a move

Found by an independent test of tokens and limits. Under a limit on new series, a backlog that was three days old was stored until its region was flushed and moved. Then it got 400, which agents drop.

**Cause.** A leader read from its files only the series with a point in the last two days by its own clock. [A clock that was ahead](storage_clock_makes_series_new.md) did the same to live series.

**Fix** (b0df2935). The gateway sends the time of the write's oldest row. Before a leader calls a series new, its table reaches back to at least a day before that. Each such read covers twice the time of the last.

**Not chosen.** Reading all files always. With years of churn the table would become a Bloom filter that lets new series through.

**Test.** `SeriesLimitTest.theFlushedSeriesOfABacklogAreKnownAfterAMove`, seen to fail without the fix. A case with the simulator's clock jump got 504 instead, since that moves the monotonic clock too. Only the script has a wrong wall clock.

**Cost.** One field in a message, which gateways of 0.5.0 do not send. A very old row makes its leaders read the indexes of all later files, once in 30 to 60 minutes, and series that ended meanwhile count as known.
