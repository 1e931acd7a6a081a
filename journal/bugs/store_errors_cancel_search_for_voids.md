# Three errors of the store cancelled a search for voids

**Found by** a review of the design. 0.9.0 has it.

**How it showed.** A tombstone of a delete by replica was waiting for its search when the store failed. The series' voids, and so its labels, then stayed in the files. Only an earlier release's tombstone is exposed, since a delete now makes that search before it adds its own.

**Cause.** Every third failure of any rewrite gave the search up, which was meant for damaged files.

**Fix.** Only failures while a search is under way count, and none that may pass.

**Test.** `VoidsAfterOutageTest`.
