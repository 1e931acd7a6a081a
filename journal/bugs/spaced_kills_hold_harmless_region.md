# Kills from outside got a harmless region held

Found by an independent test of [66e2c319](late_killer_region_never_held.md), which brought it. Among three storage nodes, five to nine kills that were 12 s apart left a region unreadable for 20 s.

**Cause.** Four deaths in a row made a suspect in a cluster of any size. Among three nodes, a region follows the next kill half the time.

**Fix** (95b5c66f). The count is what chance would give once in a thousand, from the number of other nodes and of the dying node's regions: 4 among 150 nodes, 11 or more among three, and never among two.

**Not chosen.** Counting only crashes that a node reports of itself. The kernel's killing of a process that is out of memory looks like any SIGKILL.

**Test.** `QuarantineTest.sixKillsThatEachHitOneRegionOfASmallClusterHoldNothing`, seen to fail without the fix.

**Cost.** In a small cluster a real late killer ends many more processes before it is held, so the test of that allows 20 deaths among three nodes and 15 among four, in place of 10. The first finder's script gave up after five
kills, which no controller can tell from this bug's. It was run with 16, and the region was held at the twelfth. Enough kills that are aimed at one region's leader still hold it.
