# A backlog's reads of older files let another region's new series pass the limit

**Found by** an independent test of [f3751fb5](first_old_rows_pass_series_limit.md), which left it. Five regions moved to a node, reads of data files took 4 s, and a backlog touched four of them.
In the fifth, 20 of 20 writes of 100 new series were stored under a limit of 250, and none was charged. 0.5.0 holds.

**Cause.** A node reads the series of four regions at a time. Reads of older files took all four places, and the fifth's first read queued behind them. Until a first read ends, every row passes unchecked.

**Fix** (24f42ca4). Reads of older files take at most three places, and other reads pass those that wait for one. The total is still four, so the bound on memory is unchanged.

**Test.** `SeriesCensusTest.readsOfOlderFilesLeaveRoomForAnotherRegionsReads`, which failed without the fix. It covers a first read and one that catches up. The script holds for old and live rows.

**Cost.** A backlog over four or more of a node's regions is read three at a time, and so uses up sooner the minute [after which its rows pass](unreadable_file_lets_old_rows_pass.md).
Four regions that need 40 s each [did](queued_read_frees_old_rows.md), which is since fixed.

**Left.** By reading, a first read that is slow itself can take the last place. Rows that wait behind it for 1.5 s pass, as limits.md says.

**Not chosen.** A second set of places. Each running read holds a table, so that needs more memory or smaller tables.
