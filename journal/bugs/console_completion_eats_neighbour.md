# Completion deleted a neighbouring name or alternative

Found by an independent test of 970801a0, which brought it.

**How it showed.** Picking `north` in `site=~"n|south"` deleted `|south`. Picking `rate` just before a metric deleted the metric.

**Cause.** [The fix for a value's tail](console_completion_keeps_tail.md) took all that followed the cursor for the old word's rest.

**Fix** (7aae40f5). In an expression the rest ends at `|` or a bracket. A name's rest is left alone again, since nothing tells it from the next name.

**Test.** Two cases of `ConsoleQueryTest.aSuggestionSelectsWhatWasPicked`. They were not run without the fix; the script showed both.
The case that completed a name in its middle asserted the mistake, and now completes one at its end.

**Cost.** None.
