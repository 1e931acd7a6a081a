# A restart's index file took the last room

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Two followers restarted with 1 MiB free. Each wrote an index file of 1 MB, and then refused the checkpoint that would have freed 20 MB.

**Cause.** Only a later entry told the journal what was committed. So a start took an idle log's last entries for uncommitted, and copied them.

**Fix.** From format level 5 a node records the commit within half a second, if over a 64th of the reserve is unrecorded.

**Test.** `FullDisksTest.aStartDoesNotCopyEntriesThatHadLongBeenCommitted`.

**Cost.** One small write after a large last entry.

**What is left.** Entries that really are in flight at the crash are still copied. A start cannot skip its index file, which is what ends a torn segment.
