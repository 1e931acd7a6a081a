# The peak recipe was refused for 50,000 meters

Found by an independent test of bills in 0.9.0.

**How it showed.** 422, for lack of temporary space.

**Cause.** `and on ()` ran on the gateway, which got every hour of every meter.

**Fix.** A right side that reads no data is evaluated while planning, and goes to the storage nodes as the bounds of a `clamp`. Nodes of 0.9.0 can run that.

**Cost.** Two numbers a step in each request. A left side that keeps its name is still joined on the gateway.

**Not taken.** See [the design](../fleet-bills.md).

**Test.** `DivisionTest.aMaskOfTimesIsAppliedWhereTheSeriesAre`.
