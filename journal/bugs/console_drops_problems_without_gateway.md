# The console dropped its problems when the gateway failed

Found by an independent test of the console in a browser.

**How it showed.** It said that it showed the cluster as of its last refresh, with that refresh's tables and none of its problems.

**Cause.** A failed refresh emptied the list.

**Fix** (970801a0). It no longer does.

**Test.** `ConsoleStateTest.keepsTheProblemsWithTheTablesWhenTheGatewayFails`, seen to fail without the fix.

**Cost.** None.
