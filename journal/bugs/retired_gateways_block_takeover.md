# Gateways that had left kept a cut-off controller in place

Found by an independent test of [the fix](cut_zone_takes_every_region.md).

**How it showed.** Three gateways ran, and three more had come and gone without being forgotten. The active controller's zone was cut, no standby stepped in, and the sound zones failed 85 of 85 writes. 0.9.0 was not run, and has no such takeover at all.

**Cause.** A standby had to hear most gateways on record, including the dead.

**Fix.** If it hears most storage nodes and they are unserved, that is enough. Controllers still cannot take turns, since one that steps in for the gateways must also hear most storage nodes. Leaving out nodes that have long been silent was not built: a standby in a cut zone would then count its own zone as the majority.

**Cost.** A standby that misses the gateways may replace a controller that misses the storage nodes.

**Left.** Dead nodes still count in their own role until they are forgotten. So if half of the gateways on record are dead, a controller that has lost only the gateways stays.

**Tests.** `TakeoverTest.gatewaysThatHaveLeftDoNotKeepItInPlace` and `twoThatEachMissOneRoleDoNotTakeTurns`.
