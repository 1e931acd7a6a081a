# Each change of leader restarted a region's flush age

Found by an independent test of the write path and storage nodes.

**How it showed.** With `--flush-age 10s` and a move every 5 s, a write was still only in the log after 51 s. That age bounds what a lost quorum or a restore from the store loses.

**Cause.** Entries carry no time, so a leader counted their age from its own replay.

**Fix** (77680a9c). A leader flushes entries of earlier epochs within a sixteenth of the flush age (under 2 minutes by default). Its own wait for 12 to 15 sixteenths, so the sum stays within the setting.

**Test.** `MemoryTest.aMoveDoesNotRestartAnEntrysAge`, seen to fail without the fix.

**Cost.** One more flush, of a smaller file, after each move or failover of a region with unflushed entries. Flushes by age come about 4% sooner. Neither was measured.

**What is left.** A region whose every leader lasts under a sixteenth of the age is still not flushed by age. Time without a leader does not count.

**Considered and dropped.** A time in each entry or manifest, which needs a new format and trusts clocks across nodes. Flushing at fixed times of the wall clock, which needs no state, but would flush a write of a second ago, and doubles the age when a move falls on that time.
