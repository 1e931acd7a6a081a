# Two storage nodes that died in turn had a harmless region held

**Found by** an independent test of 4a149f95, which caused it. No release had it. A region was held for 20 s at the ninth kill, and for two minutes at the eleventh. Reads failed with every node up.

**Cause.** When two nodes die in turn, one half of the suspects is always at the next death. The halving ended in a culprit whether or not there was one.

**Fix.** Between two nodes, a region is blamed only if it was at each of the last seven deaths, and the last two were of one node. Otherwise the last suspect moves back to the node that has just died.
A killer kills that node again. A harmless region misses the next death.

**Not chosen.** Undoing [the earlier fix](slow_killer_never_held.md) would let a region kill both nodes for good. Capping the wait would still hold a harmless region.

**Cost.** A real killer may take one more leader.

**What is left,** by reading. Nodes that die that often in no fixed order can meet the rule by chance, as can a cluster of one region. The tester also saw a hold after short pauses of whichever node led most; the rule for stalls is unchanged.

**Test.** `QuarantineTest.twoMachinesThatDieInTurnHaveNothingHeld`, which failed without the fix.
