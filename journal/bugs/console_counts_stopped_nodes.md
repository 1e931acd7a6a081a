# The console counted stopped nodes as running

Found by an independent test of the fixes to the console.

**How it showed.** It said "7 of 7" with a drained node stopped.

**Cause.** [The earlier fix](drained_node_looks_crashed.md) gave such nodes another state than `down`. No release had it.

**Fix.** They are left out of both numbers.

**Test.** `ConsoleStateTest.aNodeThatWasDrainedAndStoppedDoesNotLookCrashed`.
