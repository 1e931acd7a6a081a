# The console looked live while its gateway was silent

Found by an independent test of the console in a browser.

**How it showed.** For 17 s after the gateway was paused, it showed a healthy cluster.

**Cause.** Nothing was said until a refresh timed out, at 15 s.

**Fix** (970801a0). A refresh that has taken 4 s marks the page as old, and goes on waiting.

**Test.** `ConsoleStateTest.saysThatItIsOldBeforeASilentGatewayTimesOut`, seen to fail without the fix.

**Cost.** None.

**Wrong turns.** A shorter timeout was considered and dropped: a slow cluster would never be shown at all.
