# The graph showed infinities and NaN as missing data

Found by an independent test of the console in a browser.

**How it showed.** `vector(1) / 0` gave an empty graph, with no word of its value.

**Cause.** uPlot cannot draw them, so they became nulls.

**Fix** (970801a0). The note under the query counts the series that have each, and the legend shows the value at the pointer.

**Test.** `ConsoleQueryTest.showsValuesThatNoLineCan`, seen to fail without the fix.

**Cost.** None. The line still has a gap there.
