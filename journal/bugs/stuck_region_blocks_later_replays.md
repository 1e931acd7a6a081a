# A region that was stuck in its replay blocked later ones

Found by an independent test of [a90baf2a](flood_failover_holds_other_reads.md), which brought it. A healthy region of one point that failed over to the same node could not be read while the store refused the other's files.

**Cause.** A large replay left room only for the smaller ones that were there at the time, and went on to the level at which all replay stops.

**Fix** (effa5469). It stops a sixteenth of the budget sooner. **Test.** `FloodNeighboursTest.aRegionThatIsStuckInItsReplayLeavesRoomForALaterOne`, seen to fail without it. **Cost.** A large replay waits for flushes that much sooner.
