# A drain returned while the node still led a region

**Found by** an independent test of the log and the controller, on 0.7.0. In a store outage a storage node stalled for 3 s. Its heir could not open the region, so it went on leading as caretaker.
A drain of it answered 200, and it showed as `drained` with no regions. Stopping it then stopped the writes.

**Cause.** Whether a node was empty was judged by the placements, and none names a caretaker. The release of a stopping node and the count in `/admin/nodes` did the same.

**Fix.** `Member.holdsNoRegion` also needs a live storage node's own word that it holds no epoch. That covers a new controller too, which knows of no caretaker until the node has reported. The count follows the leaders that `/admin/regions` shows.

**Test.** `FailoverTest.aDrainWaitsForANodeThatStillLeadsBecauseItsHeirCannotOpen` failed without the fix.

**Cost.** A drain or an orderly stop ends one report later. A node that is down still counts as empty once its regions are placed elsewhere. If it wakes as caretaker, it shows as `draining` again.
