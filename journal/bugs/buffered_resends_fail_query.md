# Millions of buffered resends of one series gave its query 422

**Found by** an independent test of large writes. 0.9.0 has it.

**Cause.** A query copied and paid for all of a series' rows before it dropped the overwritten ones. Only exports dropped them as they went.

**Fix.** Past 131,072 rows, queries take the exports' way too. That is slower for a series which really has so many buffered points.

**Test.** `RewrittenPointsTest`. It was not run again on real processes.
