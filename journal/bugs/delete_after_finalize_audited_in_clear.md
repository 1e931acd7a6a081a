# A delete just after the finalize was audited in clear

Found by an independent test of upgrades: `skerry upgrade --finalize && skerry delete --purge …` left the erased name in the audit for good.

**Cause.** The controller learnt the format level by a poll every 5 s.

**Fix** (fa6101bb). While the level can still rise, the controller reads it before it stores any change of settings. `RollbackCheck` shares that reading.

**Not chosen.** Making the finalize wait out the poll. A controller whose poll fails would still lag.

**Test.** `UnfinalizedRemovalTest.theAuditHidesTheExpressionOfADeleteJustAfterTheFinalize`, seen to fail without the fix. It could pass without, if the poll fell between its two calls.

**Cost.** Two more store calls for each change, until the finalize.
