# A stream of purges never let one end

- **Found by:** An independent test of deletes, retention and tokens.
- **How it showed:** With an erasure every second, none of 65 was purged until the stream stopped.
- **Cause:** Each request moved the one goal, and the regions began again.
- **Fix:** 081af9ba. A purge under way keeps its goal, and the requests that came meanwhile share the next. A caller waits for its own audit line, not for all.
- **Test:** `ErasureTest.aPurgeEndsWhileOthersKeepComing`. Seen to fail without the fix.
- **Cost:** A request may wait for two purges.
