# A store that answered in 12 to 15 s took no flush

Found by an independent test of [51e5485e](export_waits_on_silent_store.md), which brought it, and had it among its costs.

**Cause.** Every attempt left a silent connection after 12 s, for the sake of exports.

**Fix** (481d6b1d). Only a call's first attempt does. Its retries wait 15 s, on connections of their own.

**Test.** `S3FaultsTest.aStoreThatTakesOverTwelveSecondsOverEachCallIsStillUsed`, seen to fail without the fix. **Cost.** A second pool of connections. Such a store takes 25 s for a call, in place of 13.
