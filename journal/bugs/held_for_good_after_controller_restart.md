# Harmless regions stayed held after a change of controller

Found by an independent test of the write path and storage nodes.

**How it showed.** The only storage node was killed three times, so its regions were held. The controller restarted, and never tried them again.

**Cause.** The last usable node is risked only if the region has killed it before, and a new controller does not know whom it killed. Likewise, a region that had killed on its own was never tried again once its victims had been replaced under new ids.

**Fix** (29857ba1). An inherited hold is tried on the only usable node if every other storage node is up or forgotten. Then that node was a victim, or another is there to stand in, or the operator has given the others up. A region whose victims are all forgotten may be tried as in a first trial.

Always trying it on the node that holds it would let a poisoned region kill the last node of a cluster whose others it has killed already, which `QuarantineTest.aHoldOutlivesItsControllerAndAnOperatorCanLiftIt` forbids.

**Test.** `QuarantineTest.theOnlyNodeTriesTheHoldsOfAnEarlierController` and `aCulpritIsTriedAgainOnceItsVictimsHaveBeenReplaced`. Both failed without the fix.

**Cost.** If the victims are forgotten and the controller changes, the last node is risked, though it was never killed.

**What is left.** With one usable node and another that is down, an inherited hold waits until that one is back or forgotten. Recording the victims would end that, and needs a new stored format.
