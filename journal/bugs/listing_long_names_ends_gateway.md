# Listing series with long names ended a gateway

**Found by** an independent test of 0.7.0. One request listed 1.5M series whose metric names had 1,000 bytes.

**Cause.** Each series had its own copy of its name, which its charge left out.

**Fix** (27b0bd71). `MetricNames` lets an answer's series share each name, and charges it once. Queries and remote reads had the same fault where names alternate, and use it too. Lists of labels were built whole before they were sent, and are now streamed.
The same listing is answered, in 128 MiB.

**Cost.** A look-up for each series whose name is not that of the one before.

**Test.** `QueryChargesTest.eachDistinctMetricName`, which fails without the fix. It decodes a query's answer. Only the script has listed so many series.
