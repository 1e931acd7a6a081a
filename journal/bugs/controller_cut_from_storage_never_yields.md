# A controller that was cut from the storage nodes never gave way

Found by an independent test of the core.

**How it showed.** The active controller showed every storage node as down, and so decided nothing. When one really died, its regions did not fail over, though a standby reached all the others.

**Cause and fix.** Those of [the cut zone](cut_zone_takes_every_region.md).

**Test.** `TakeoverTest.aControllerThatIsCutFromOneRoleGivesWayOnce`.
