# An export waits too long for a silent store

**Open, and narrowed** from 181 s to 30 s. The promise is 15 s, and [the script](../testing/known-bugs/scripts/export_waits_on_silent_store.py) now checks the time too.

Found by an independent test of the write path and storage nodes.

**How it showed.** An export of an uncached file got no status for 181 s, where the manual said 15 s.

**Cause.** So as to excuse slow clients, a failed attempt used at most a quarter of a read's patience, and the first none. Each waited out the store's 30 s, and it took six.

**Fix** (2737602d). The gateway counts the ticks in which a node was free to send a page and sent none. If the node then fails a streaming scan, they count in full. The export now gets 503 after 30 s.

**Test.** `SilentStoreTest.anExportFailsWithTheFirstCallThatRunsOutOfTime`, seen to fail without the fix. `anExportOutlastsAShortOutage` guards the other side.

**Cost.** The bound is the store's deadline, 30 s. The manual was changed to say so, and changed back, since a weaker promise is no fix. An export that finds nothing for 15 s and then meets a failure is not tried again.

**Considered and dropped.** Giving up at 15 s. That is when a call first leaves a dead connection for another, so one dead connection would fail an export that now succeeds.
