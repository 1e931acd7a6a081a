# The console said that an undrained node may be stopped

Found by an independent test of the console in a browser.

**How it showed.** Someone else undrained the node and moved a region to it, and the note stayed for 20 s.

**Cause.** Only a timer took an outcome down.

**Fix** (970801a0). The outcome of a drain or an undrain goes as soon as a list of nodes, asked for after it, contradicts it.

**Test.** `ConsoleStateTest.stopsSayingThatANodeMayStopOnceItIsUndrained`, seen to fail without the fix.

**Cost.** None.
