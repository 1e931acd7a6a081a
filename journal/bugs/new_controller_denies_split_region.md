# A new controller answered 404 to the move of a split's child

**Found by.** An independent test of clients' records against the promises, as a lead: moves of live regions got 404 just after a change of controller.

**Cause.** The settings count as loaded up to a tick before the controller takes in their layout. In that tick it knew only the formatted regions. A flush of all regions had the same check.

**Fix** (6c820e63). Both wait for the layout itself.

**Test.** `SplitPolicyTest.aNewControllerDeniesNoChildBeforeItHasTakenInTheLayout`, which failed without the fix. A script on real processes missed the tick in its one run on the old code.

**Cost.** None. The gateway asks again.
