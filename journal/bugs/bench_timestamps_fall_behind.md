# `skerry bench` let its timestamps fall behind the clock

Found by an independent test of files and reads.

**How it showed.** The newest point aged by 2% of the run, and left the queries' window of a minute after 50 minutes. Later queries were timed on nothing.

**Cause.** Resends and corrections take 2 of every 102 paced requests, and timestamps were spaced as if each request had new points.

**Fix** (9b4d40ea). They are spaced by the rate of new points. The manual's one run of over 50 minutes now says that it had empty queries; it was not repeated.

**Test.** `BenchTest.timestampsAreSpacedByTheNewPointsAlone`, seen to fail without the fix.

**Cost.** None.

**What is left.** Intervals are whole milliseconds, so a small fleet at a high rate still drifts. The 22 empty answers of [ten-times.md](../ten-times.md) were not looked into.

**Considered and dropped.** Sending repeats outside the pace, which would raise the load of every recorded run by 2%.
