# Open: the wait for a place uses up a read's minute, and old rows pass the limit

**Found by** an independent test of [24f42ca4](backlog_frees_other_regions_series.md), which made it easier to reach. No data is lost.

**How it shows.** Four regions move to a node, and each needs 40 s to read its older files. The fourth waits 40 s for a place. From 20 s into its own read, 10 of 10 writes of 100 new series
are stored under a limit of 250, and none is charged. [The script](../../testing/known-bugs/scripts/queued_read_frees_old_rows.py) holds with three regions, and before 24f42ca4. By reading, five regions showed it then.

**Cause.** `KnownSeries.Table.readBackTo` starts the minute when the read is wanted, not when it gets a place.

**Why it stays.** No fix was tried. These were weighed by reading:

| Change | Against it |
| --- | --- |
| Start the minute when the read gets a place | The minute also bounds how long a backlog of known series gets 503. That would grow with the node's regions: 120 that need 40 s each take 27 minutes |
| Excuse up to a minute of waiting | It doubles that bound, and seven regions show the bug again |
| Undo 24f42ca4 | That bug needed no slow minute, and let live rows pass too |
