# Open: a sparse range query is refused

Found by an independent test of queries in 0.7.0.

**How it showed.** A week of `voltage > 253` with 2,000 points in its answer got 422.

**Cause.** Storage nodes' results hold every step, present or not, and such a query is taken to be too large in itself. That is the finder's reading.

**Test.** The script `sparse_range_query_refused`, which is expected to fail.

**Not yet tried.** Such queries could be spilled and sliced like others.
