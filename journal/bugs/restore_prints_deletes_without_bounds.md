# A restore printed undone deletes without their bounds

**Found by** an independent test of the operator's tools. Repeated as printed, a delete of a minute would take a series' whole history. 0.7.0 has it too.

**Cause.** Only the selectors were printed, and only of the last 20.

**Fix.** Each is printed, with its bounds.

**Test.** `ErasureOptionsTest.everyUndoneDeleteIsPrintedWithItsBounds`.
