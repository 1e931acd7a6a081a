# A delete uncovered a pair's stale marker

**Found by** an independent reading of the fixes to pairs, and then shown on real processes.

**How it showed.** a's scrape at 300 s failed, and b's at 305 s did not. After a delete from 303 s on, an export had a marker at 300 s, and a query at 302 s lost its value.

**Cause.** Only b's deleted sample had kept the marker from ending the series. `Twins` looked at samples alone.

**Fix.** A delete also takes a marker just before its range that was hidden and would show.

**Cost.** A matcher on that replica no longer reads the marker, as with any twin.

**Test.** `PairReadsTest.aDeleteUncoversNoStaleMarkerAndTakesNoneThatShowed`, which fails without the fix.
