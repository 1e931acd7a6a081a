# Completion after `=~` did not escape the value

Found by an independent test of the console in a browser.

**How it showed.** Picking `a+b` wrote `k=~"a+b"`, which graphed `aab`.

**Cause.** The value was escaped for the string, and not for the expression.

**Fix** (970801a0). It is escaped for both.

**Test.** `ConsoleQueryTest.aSuggestionSelectsWhatWasPicked`, seen to fail without the fix.

**Cost.** None.

**Wrong turns.** A first version of the test focused the editor's host, which hands the focus to the scroller, so no key arrived. It clicks now.
