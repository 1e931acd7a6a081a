# A held region soon refused every write that touched it

Admitted in the manual, and shown on real processes by an independent test. Once a held region had logged a quarter of a write buffer, every shuffled request got 503 until the hold ended.

**Cause.** What a leader has logged and not applied counts against its memory, since it is about to need that. A held region is not.

**Fix** (ea7d2245, fa46aa59). A held region's backlog takes none of the node's credit, and counts for the region only up to an eighth of the buffer. So it is slowed for heavy senders, and not closed.

**Tried first.** Counting none of it. `MemoryTest.aFloodWaitsForARegionsReplayAndDoesNotCloseIt` failed, rightly: a flood would have gone on to the log's disks unchecked. Counting just enough to slow the region
failed it too, since a flood is found by the count's growth.

**Test.** `HeldRegionTest`, seen to fail without the fix.

**Cost.** A held region's entries stay on the log's disks, with no bound but their reserve. The old bound began anew with each trial.
