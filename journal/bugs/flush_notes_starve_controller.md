# The notes of flushes took all of a controller's blocking threads

**Found by.** An independent test of a794be7e, on real processes. That commit caused it, and no release has it.

**How it showed.** The store hung on `log/checkpoints/flush`. After 40 calls of `POST /admin/flush`, 16 puts hung, and a delete got no answer in 10 s.

**Cause.** Each flush began a put of its own. It answers after 2 s without it, and then no longer counts against the limit on flushes.

**Fix** (28a20407). `FlushNotes` has one put in flight. The flushes that end meanwhile share the next, which stores the last one's note. A topic's leader had one put at a time, but tried a failing
one twice a second for ever. It now backs off to 10 s.

**Tests.** `flushesShareOnePutWhileTheStoreHangsAndTheLastIsNotedAfterIt` and `aLeaderBacksOffWhileItsNoteFails` of `NewestManifestTest` failed without the fix.

**Cost.** A flush can wait for two puts, within the same 2 s. After a long outage of the store, a topic's note can be 10 s late.

**What is left.** A put that hangs keeps later flushes from being noted by the controller until it times out.
