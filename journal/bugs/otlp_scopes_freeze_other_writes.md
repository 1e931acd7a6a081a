# One OTLP request of many scopes held other senders' writes

Found by an independent test of the limits. 400,000 empty scopes under a large resource, 2 KiB when gzipped, held an HTTP thread for 4 s.

**Cause.** The resource's labels were hashed for each scope, uncharged. And a body that looked small was parsed in place to the end.

**Fix.** A resource is hashed once. A scope without metrics is skipped, and any other is charged its resource. An HTTP thread hands a request of any protocol to the pool after 100 ms.

The same mistake was in two more places. A metric's name was hashed for each of its data fields before its length was checked, and a bucket's key was copied uncharged for the check of retention.
Points, bounds and attributes now also count as steps, so the watch sees a request that spells nothing out.

**Cost.** A request that is handed on is parsed again from its start.

**Test.** `DecodedCostTest.scopesCostNothingUnlessTheyHaveMetricsAndThenCountTheirResource` and `aMetricsNameCountsForEachOfItsData`; `ParsersTest.aTinyBodyThatProvesSlowLeavesItsHttpThread`.
