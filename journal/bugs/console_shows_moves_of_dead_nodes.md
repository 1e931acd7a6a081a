# Failovers to a dead node were listed as under way

Found by an independent test of the console in a browser.

**How it showed.** With every storage node dead, the console and `/admin/moves` showed them for good.

**Cause.** The controller ended a failover only when it arrived or another replaced it, and with no node left there was no other.

**Fix** (970801a0). `Moves.advance` aborts a failover whose target is down.

**Test.** `FailoverTest.listsNoFailoverAsUnderWayToADeadNode`, seen to fail without the fix.

**Cost.** None.

**Wrong turns.** The bug was first put down to the page's script. The page showed what the controller said.
