# The asset list was refused for 150,000 meters

Found by an independent test of bills in 0.9.0.

**How it showed.** 422, for lack of memory.

**Cause.** The gateway held a group for each meter.

**Fix.** An export that outgrows memory is finished in parts, by the labels that all its joins and aggregations keep.

**Cost.** Temporary space for one month, after up to two reads that do not fit.

**Not taken.** See [the design](../fleet-bills.md).

**Test.** `DivisionTest`, and `QueryExportTest.aResultWithAGroupForEachMeterIsComputedInParts`.

An independent test exported 39 queries from a gateway with 8 MiB for queries and from one with 400. All 31 that both answered were equal, and the rest were refused.
