# Completion kept the tail of the old value

Found by an independent test of the console in a browser.

**How it showed.** With the cursor in `no|rth`, picking `nook` gave `nookrth`.

**Cause.** A suggestion replaced only what was before the cursor.

**Fix** (970801a0). A suggestion also removes the rest of the value, if its closing quote ends a matcher. At first that [took too much](console_completion_eats_neighbour.md).

**Test.** `ConsoleQueryTest.aSuggestionSelectsWhatWasPicked`, seen to fail without the fix.

**Cost.** None.

**Wrong turns.** Giving CodeMirror a `to` was the note's guess. It filters the suggestions by all the text up to `to`, so `nook` would no longer be offered; not tried.
