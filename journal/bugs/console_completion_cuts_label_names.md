# Completion offered no values for quoted label names

Found by an independent test of the console in a browser.

**How it showed.** `{"host.name"="` and `{"größe"="` got no suggestions.

**Cause.** The label was taken to be the last ASCII word.

**Fix** (970801a0). A quoted name is read whole, and sent in Prometheus' `U__` form, which also carries a slash.

**Test.** `ConsoleQueryTest.aSuggestionSelectsWhatWasPicked`, seen to fail without the fix.

**Cost.** None.
