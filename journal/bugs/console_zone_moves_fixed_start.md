# A change of time zone moved a fixed start

Found by an independent test of the console in a browser.

**How it showed.** With the end at `now`, going from UTC to Tokyo moved the start by 9 hours.

**Cause.** Neither time was converted if either held `now`.

**Fix** (970801a0). Each is converted by itself.

**Test.** `ConsoleQueryTest.aChangeOfZoneKeepsAFixedStartBesideAMovingEnd`, seen to fail without the fix.

**Cost.** None.
