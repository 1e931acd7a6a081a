# A full spill's 503 blamed the sender's share of memory

**Found by** an independent test of the manual. No page had that text, and the runbook goes by it.

**Cause.** The gateway knew only that the region was slowed.

**Fix.** A node's `Room` says whether its spill is full, in a field that 0.9.0 skips. The 503 then says `has no room`, and names the store, `--spill` and the disk.

**Test.** `LiveFirstTest.aRefusalNamesAFullSpillAndNotTheMemoryThatItFills`.

An independent check found that a gateway or storage node of 0.9.0 beside the new one only gives the old text, and that writes resume with the store.
