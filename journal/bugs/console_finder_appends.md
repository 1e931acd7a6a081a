# "Find a metric" appended to a finished query

Found by an independent review of the console.

**How it showed.** Picking `zebra_v` after `vector(1)` gave `vector(1)zebra_v`.

**Cause.** The metric always went to the cursor.

**Fix.** After a closing bracket, where no metric can follow, it replaces the query, which undo brings back. The brackets of `on`, `ignoring` and the groups are excepted.

**Test.** `ConsoleQueryTest.aFoundMetricReplacesAFinishedQueryAndContinuesAnother`. Two of its cases failed before the fix.

**A first attempt** looked only before the cursor. An independent test found that it wiped a query from a bracket in its middle, or after `by (…)`.
