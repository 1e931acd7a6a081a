# A gateway of 0.7.0 refused every restore

**Found by** an independent test of the fixes for HA pairs. b0ce3481 caused it.

**Cause.** Each line had `replica_label`.

**Fix.** A restore leaves it out where the receiver's label gives the same.

**Test.** `ExactLinesTest.aRestoredLineNamesItsReplicaLabelOnlyIfTheReceiverWouldGuessWrong`, which fails without the fix.
