# A long `extra_filters[]` ended a gateway

**Found by** an independent test of the limits of reads. 0.9.0 has it.

**How it showed.** Three filters with 15, 10,000 and one matchers ran a gateway out of heap.

**Cause.** `Scope` made a piece for each matcher of an earlier filter, each with a copy of those before it, and counted the pieces afterwards.

**Fix.** It counts each piece as it makes it, and compares filters through maps. Reading for the same mistake found more. A filter's conditions were compiled, and its partitions hashed, once for each selector; now that is once. A short condition counted 9 bytes toward the plan's 8 MiB, and takes ten times that on a node; now it counts 64 and its texts.

**Cost.** A query may have 32 different filters, even if some cover others. With all selectors they may come to about 120,000 matchers.

**Test.** `ScopeTest`, and `ReadFuzzTest.theFiltersPartsHaveEachSeriesInScopeOnce` for the answers.

An independent check ran the script again, and a query with 32 filters of 18 KB each beside another token's reads and writes. Both held.
