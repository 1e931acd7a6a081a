# Open: a range join of series without the partition label is never spilled

**Found by** an independent test of [the fix for sparse range queries](sparse_range_query_refused.md) (66682565), which left this case. 0.7.0 has it too.

**How it shows.** `disk_used / ignoring(kind) disk_size > 0.9` over a week, for 1,000 hosts without the partition label, gets 422, "needs more than its 128 MiB". The answer is one point.
With ` or absent_metric` appended, it is spilled and answered.

**Cause,** by reading. `Planner.planResult` reports a passed-through fragment for a `Divided` plan too. `Evaluation.run` then takes `asItComes` and never `inSlices`, which keeps the join's inputs in memory.

**Left to try.** Take `asItComes` only for a plan with one fragment, or fall back to `inSlices` when it outgrows its budget.
A fall-back must first cancel the abandoned read and drain its events, since `Request` has one queue. No fix was tried.
