# Old rows passed the limit on new series if a leader was asked about them first

**Found by** an independent test of [ea78a667](old_rows_pass_series_limit.md), which left it. With 100 of 250 series used, a move, and reads of data files taking 4 s,
60 of 60 writes of 100 new series, three days old, were stored and none was charged. 0.5.0 holds.

**Cause.** A new table's first read went back to the write's oldest row. Until a first read ends, every row passes unchecked.

**Fix** (f3751fb5). The first read takes two days, as for live rows, and a second goes further back. A question waits until the table covers its rows or a read fails.
It used to wait only for a read begun after it came, which the first read is, so the second would not have begun.

**Test.** `SeriesLimitTest.oldRowsKeepToTheLimitIfTheyAreTheFirstThatALeaderIsAskedAbout`, seen to fail without the fix. `aNewLeaderWithASoundStoreJudgesItsFirstOldRows` guards the wait for the second read.

**Cost.** A table that begins with old rows reads the last two days twice. A large backlog can get 503 during the second read, as it already could after a live write.

**Left.** If the last two days take over a second to read, rows of any age pass meanwhile, as limits.md says.

**Not chosen.** Calling all series pending during a long first read. Known live series that share a write with an old row would get 503.
