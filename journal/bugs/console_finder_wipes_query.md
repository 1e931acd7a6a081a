# "Find a metric" wiped an unfinished query

Found by an independent test of the fixes to the console.

**How it showed.** With the cursor after a bracket in the middle of a query, or after `by (site)`, the metric replaced all of it.

**Cause.** [The earlier fix](console_finder_appends.md) looked only before the cursor. No release had it.

**Fix.** A query counts as finished only if nothing follows the cursor, and its last bracket is not that of a grouping.

**Test.** A case of `ConsoleQueryTest.aFoundMetricReplacesAFinishedQueryAndContinuesAnother`.
