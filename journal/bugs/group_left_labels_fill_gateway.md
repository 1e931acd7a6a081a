# Labels that a join copied ended the gateway

**Found by.** An independent test of reads, on real processes.

**How it showed.** `group_left` of 16 KB of labels onto 200,000 series ran a default gateway out of heap.

**Cause.** New label sets were charged to no budget.

**Fix.** ce53adea. `RowSet`, which every changed row passes through, charges a row's growth for the rest of the query, and the whole copy while the old row is held too.
A join charges the signatures that it keeps by their size, and histograms their table, each until it ends. Two other allocations are gone: a raw range's second array
of times, and an entry for each value in a `count_values` that drops its label.

**Test.** `LimitsTest.labelsThatAreCopiedToEachSeriesAreCharged` and `theSignaturesOfAJoinAreCharged`. Both fail without the fix. The histograms' table has no test of its own.

**Cost.** Such a query gets 422, as may one that used to fit only because its copies went uncounted.

**Not chosen.** Charging every copy for good. Ten nested `label_replace` would pay ten times for one set of labels, which `labelsThatAreReplacedAgainAndAgainAreChargedOnce` guards against.

**What is left.** The labels that arrived from the nodes stay until the query ends, so a query can hold one more copy of them than it is charged for.
