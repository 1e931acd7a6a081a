# "Find a metric" appended to a query that ends in its grouping

Found by an independent test of the console, in a browser.

**How it showed.** Picking `meter_kw` after `sum(a_v) by (site)` gave `sum(a_v) by (site)meter_kw`.

**Cause.** [The last fix](console_finder_wipes_query.md) took every trailing `by (…)` for the start of an aggregation.

**Fix.** A grouping that follows a closing bracket ends the query.

**Test.** A case of `ConsoleQueryTest.aFoundMetricReplacesAFinishedQueryAndContinuesAnother`, which fails without the fix.
