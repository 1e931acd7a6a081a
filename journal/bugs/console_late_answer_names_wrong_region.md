# A late answer to "Find a series" replaced a newer one

Found by an independent test of the console in a browser.

**How it showed.** With a storage node paused, the page named the first search's region beside the second search's series, and offered to move it.

**Cause.** The earlier call was not given up.

**Fix** (970801a0). A search aborts the one before it.

**Test.** `ConsoleStateTest.aLateAnswerDoesNotReplaceANewerSearch`, seen to fail without the fix.

**Cost.** None.
