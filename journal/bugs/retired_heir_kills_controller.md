# A split that ended during a failover could end the controller

**Found by** an independent test of the log and the controller, on 0.7.0. A split's parent was retired while its heir still replayed it, and a gateway found some node slow within the next 100 ms.
The active controller ended with a `NullPointerException`.

**Cause.** `Recovery` keeps the regions that are being replayed, and drops retired ones at each tick. But a region is retired between ticks, when the settings have been stored, and then has no leader. `burdens` looked that leader up.

**Fix.** `burdens` skips retired regions, as `tick` does.

**Test.** `SlowNodesTest.findingsMayComeAsASplitRetiresARegionThatItsHeirStillReplays` met a `NullPointerException` without the fix.

**Cost.** None.
