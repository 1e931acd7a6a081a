# A sparse range query was refused

Found by an independent test of queries in 0.7.0.

**How it showed.** A week of `voltage > 253` with 2,000 points in its answer got 422.

**Cause.** Storage nodes' results have a place for every step. If those of a query with no work left for the gateway did not fit, its answer was taken to be too large as well.

**Fix.** Such a query is read again as a stream, and each series drops its empty steps as it arrives.

**Not chosen.** Spilling it like other range queries, which is a change of one line. An answer that really is too large would then fill up to 2 GiB of temporary space before its 422, and sparse ones would still be bounded by that space.
Queries whose calendar steps differ in length do go that way.

**Test.** `QueryMemoryTest.whatDoesNotFitIsWorkedThroughInParts`, seen to fail without the fix. It also has a join that is partly done on the gateway.

**Cost.** An answer that is too large is read twice, each time up to the query's memory, before it is refused.
