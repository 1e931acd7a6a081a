# The wait in a mass silence ends once a third of the nodes are back

Open. **Found by** an independent test of 90ca3e13. 0.5.0 has it too.

**How it shows.** All nodes but the controller stall for 3 s, and go on 90 ms apart. The last four are marked down, and 2 of 4 regions fail over. No loss was seen.

**Cause.** `Liveness` asks afresh at each tick whether most nodes are silent. Once they are not, the rest are judged by one timeout from the start of the silence.

**Not built.** Excusing those nodes for one more timeout, as a takeover does. No fix was tried.

**Test.** The script of this name.
