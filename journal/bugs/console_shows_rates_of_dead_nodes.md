# Regions without a leader showed their last write rates

Found by an independent test of the console in a browser.

**How it showed.** With every storage node dead, each region kept its rate in the console and in `/admin/regions`.

**Cause.** The controller keeps a region's last rate to place it by, and listed that.

**Fix** (970801a0). A region that no live node serves is listed with a rate of 0.

**Test.** `FailoverTest.listsNoWritesForRegionsWhoseLeaderIsDead`, seen to fail without the fix.

**Cost.** None.

**Wrong turns.** The bug was first put down to the page's script. The page showed what the controller said.
