# A drain counted a sick node as a taker

Found by an independent test of the operator's tools.

**How it showed.** With the only other storage node sick, a drain was stored and never ended. When the drained node restarted, its regions went to the sick one, could not open there, and did not come back.

**Cause.** The drain counted nodes that were not down or drained, while regions go only to usable ones. And regions left a sick node only for a usable one.

**Fix** (097637ca). The drain counts usable nodes, once the controller has heard them, and its 409 names the ailments. Regions that a relieved node cannot open go to a well node that is drained, if there is no other. Those that it serves stay, since the drained node may be about to stop.

**Test.** `SickNodeTest.aSickNodeIsNoTakerForADrain` and `regionsThatCannotOpenOnASickNodeGoToADrainedOne`, in the controller's module. Both failed without the fix.

**Cost.** A drain whose only taker is sick or slow for a moment is refused, where it used to wait.

**What is left.** By the code, a node that falls sick when every other one is already drained is never relieved, since drained nodes are not asked to probe the store. Undrain one.
