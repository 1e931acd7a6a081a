# A range join of series without the partition label was never spilled

**Found by** an independent test of [the fix for sparse range queries](sparse_range_query_refused.md) (66682565), which left this case. 0.7.0 has it too.

**How it shows.** `disk_used / ignoring(kind) disk_size > 0.9` over a week, for 1,000 hosts without the partition label, gets 422, "needs more than its 128 MiB". The answer is one point.
With ` or absent_metric` appended, it is spilled and answered.

**Cause,** by reading. `Planner.planResult` reports a passed-through fragment for a `Divided` plan too. `Evaluation.run` then takes `asItComes` and never `inSlices`, which keeps the join's inputs in memory.

**Fix.** `asItComes` puts the join's inputs in a temporary file, so its read always ends. If they then outgrow the query's memory, it falls back to `inSlices`.

**Not chosen.** Slices for every divided plan. A large sparse join that is mostly done in the regions would then be bounded by the temporary space.

**Cost.** Such a query is read three times.

**Test.** `QueryMemoryTest.aJoinOfSeriesWithoutThePartitionLabelIsWorkedThroughInSlices`, seen to fail without the fix. Its first draft, with half the steps and no `ignoring`, passed without it.
