# Two brief stalls of a disk, hours apart, lost a spilled file

**Found by** a review of the design. It cost a replay, and no data.

**Cause.** The time of a file's first failed read was cleared only by a good read of that file. The next failure, however much later, then looked like a stall of over 5 s.

**Fix.** Failed reads that are over a minute apart belong to two stalls.

**Test.** `HungCacheDiskTest.aSpilledFileIsLostByOneLongStallButNotByTwoBriefOnes`.
