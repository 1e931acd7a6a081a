# A node that was drained and stopped looked crashed

Found by an independent review of the console.

**How it showed.** `status` and the console said to start it again, and the console showed it in red.

**Cause.** A node that is down was shown as that alone.

**Fix.** Such a node has the reason `drained`, and a problem of its own that says to forget it. The console shows it as drained and stopped.

**Test.** `MoveTest.nobodyIsToldToStartANodeThatWasDrainedAndStopped` and `ConsoleStateTest.aNodeThatWasDrainedAndStoppedDoesNotLookCrashed`. Both failed before the fix.

**Not chosen.** A new state would break programs that drain, stop and wait for `down`. Dropping the problem would hide that purges wait for the node.

**A first attempt** counted such nodes as running, which an independent test found. They are now left out of that tile.
