# An heir that stuttered was not set aside

Shown on real processes by an independent test, with [this script](../../testing/known-bugs/scripts/fixed/stuttering_heir_not_set_aside.py).

**How it showed.** A storage node stopped for 630 ms of each 700 while it took over a dead node's region. The controller excused it until that was done, or 30 s had passed. Writes to its other regions waited all that time.

**Cause.** A replay excused every late answer, since [pings show no line](../slow-nodes.md#what-a-lack-of-cpu-cannot-explain) between a stop and the stalls of a healthy heir.

**Fix.** Heartbeats show one. The excuse ends once a node has been silent for over half a second six times running, if it says that it waits for no core, and at most a third of the storage nodes do the same. The gateways must still find it slow.
In one run, heirs of 1,000 regions each on saturated cores had 22 such silences. At most two came in a row, and with all but one the node said that it was starved.

**Left.** Shorter stops are still excused for up to 30 s. So are all stops in a general lack of CPU.

**Tests.** `SlowNodesTest.anHeirThatStuttersIsSetAsideThoughItReplays`, and `LivenessTest`.
