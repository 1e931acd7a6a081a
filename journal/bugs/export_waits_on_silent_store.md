# An export waited too long for a silent store

Found by an independent test of the write path and storage nodes.

**How it showed.** An export of an uncached file got no status for 181 s, where the manual said 15 s.

**Cause.** So as to excuse slow clients, a failed attempt used at most a quarter of a read's patience, and the first none. Each waited out the store's 30 s, and it took six.

**First** (2737602d), the gateway counted in full the time in which a node was free to send a page and sent none. That left the store's 30 s. The manual was changed to say so, and changed back, since a weaker promise is no fix.

**Fix** (51e5485e). The storage node fails an export once one fetch has waited 15 s. A call leaves a silent connection after 12 s in place of 15, so that one dead connection still fails no export.

**Not chosen.** Timing the slice, or the gap between pages: a hundred slow fetches, or a scan that finds nothing, would have failed too.

**Test.** `SilentStoreTest.anExportFailsAfterFifteenSeconds`, seen to fail without the fix. It replaces the test of the 30 s. `anExportOutlastsAShortOutage` guards the other side.

**Cost.** An export fails if one fetch, mostly of up to 1 MiB, takes over 15 s. A store that is silent for 12 to 15 s before each answer is now taken for a dead one.
