# The console searched only the first 10,000 names

Found by an independent test of the console in a browser.

**How it showed.** Among 12,000 metrics, "Find a metric" said that a later one did not exist. Completion missed later metrics and label values alike.

**Cause.** The page fetched one list, with a limit, and filtered it itself.

**Fix** (970801a0). When the list is at its limit, the gateway is asked for the names that hold what was typed, and the count says "or more".

**Test.** `ConsoleQueryTest.findsAMetricPastTheFirstTenThousand`, and the last two cases of `aSuggestionSelectsWhatWasPicked`, seen to fail without the fix.

**Cost.** With over 10,000 names, a look-up for each keystroke. "Did you mean" still compares only with the first 10,000.
