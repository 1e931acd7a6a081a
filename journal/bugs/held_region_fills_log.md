# A held region filled the log's disks

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Thirty light senders logged 53 MB for a held region, on disks of 64 MiB. Then every other region's writes got 503.

**Cause.** A held region cannot flush, and was slowed but never closed.

**Fix.** The log's notice of headroom names the regions that each take more than writes may still use. A held one is then closed, so it stops at about half of the room.

**Test.** `FullDisksTest.anOwnerHearsWhichRegionCrowdsTheDisksLongBeforeTheyAreFull` and `HeldRegionTest.onlyAHeldRegionIsClosedForCrowdingTheLogsDisks`.

**Cost.** Requests with a row for the held region are refused sooner.

**Not built.** A count on the leader starts again with each trial of the hold, so each leader would take half of what was left. To close the region at the topic's budget would refuse shuffled writes while the disks are nearly empty.
