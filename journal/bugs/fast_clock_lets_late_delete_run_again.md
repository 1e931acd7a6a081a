# A fast clock let a late copy of a delete run again

**Found by** an independent test of clocks of 0.9.0.

**How it showed.** With the controller's clock eight days ahead, and after 4,200 other deletes, the copy of a delete that was under a minute old took a newer point.

**Cause.** `StoredCalls` aged keys by the controller's wall clock, and kept only the latest 4,096 for good.

**Fix.** Keys no longer age. [The audit remembers each delete](../deletes-in-the-audit.md), which has the options and the cost.

**Test.** `RequestIdsTest.noDeleteIsForgottenWhateverTheClockSaysAndHoweverManyFollow`, and `beforeTheFinalizeADeleteIsRefusedRatherThanAnotherForgotten`.

An independent check found that the test removed from `RemovalLimitsTest` asserted only the keys' hours, which are no longer kept. `beforeTheFinalizeADeleteIsRefusedRatherThanAnotherForgotten` checks that the keys outlast the finalize.
