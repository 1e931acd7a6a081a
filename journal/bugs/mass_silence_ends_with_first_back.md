# The wait in a mass silence ended once a third of the nodes were back

**Found by** an independent test of 90ca3e13. 0.5.0 has it too.

**How it showed.** All nodes but the controller stalled for 3 s, and went on 90 ms apart. The last four were marked down, and 2 of 4 regions failed over. No loss was seen.

**Cause.** `Liveness` asked afresh at each tick whether most nodes were silent. Once they were not, the rest were judged by one timeout from the start of the silence.
The wait while most nodes are starved of CPU had the same edge, and one second in which fewer than half said so ended it.

**Fix.** Both waits last for one timeout after their cause has ended.

**Cost.** A node that really died meanwhile is given up one timeout later, and never later than five.

**Test.** Two cases of `LivenessTest`, which failed without the fix. The script held with it.
