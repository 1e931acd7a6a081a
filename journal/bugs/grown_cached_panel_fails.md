# A cached panel that had grown got 503

Found by an independent test of queries in 0.7.0.

**How it showed.** A panel gained many series in each region. It failed after 16 s, and answered in 5 s with `nocache=1`.

**Cause.** A region whose result outgrew its room forgot its own entry and ended the node's scan. The next attempt ended at the next region.

**Fix.** 3af6086e forgets every region's entries for the query, so the second attempt reuses nothing and cannot end that way.

**Test.** `ResultCacheTest.aPanelThatGrowsInEveryRegionBeginsAgainOnlyOnce`.

**A wrong start.** The first test passed without the fix. Its panel was too large to be cached at all, and then too small to outgrow its room.
