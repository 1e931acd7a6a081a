# Open: a store that takes 12 to 15 s for each read fails every export of uncached files

Found by an independent test of 481d6b1d. [Its script](../../testing/known-bugs/scripts/slow_store_fails_every_export.py) shows it. 0.5.0 answers in 26 s.

**Cause.** It is the price of [failing an export after 15 s of a silent store](export_waits_on_silent_store.md). A call leaves its first connection after 12 s, so that one dead connection fails no export. On such a store each call thus takes over 24 s.

**Why it is open.** Waiting 15 s on the first connection would fail exports for one dead connection, which is the commoner fault. A longer patience would weaken the promise. Keeping the first attempt open beside the second would serve all three,
but S3 calls block a thread each, and it would be a new mechanism in every call to the store. Nothing was built. The export fails with an error, and never looks whole.
