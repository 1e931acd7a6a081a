# The console said that a stopped node "takes work again"

**Found by** an independent test, which undrained a node that was not running.

**Cause and fix.** The message was the same in every state. It now says that the node may take work whenever it is up.

**Test.** `ConsoleStateTest.doesNotSayThatAnUndrainedNodeRuns`.
