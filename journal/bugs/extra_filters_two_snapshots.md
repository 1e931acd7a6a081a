# A query with several `extra_filters[]` showed half of a batch

Found by an independent test of reads.

**How it showed.** Each write set two series of one region to n and -n. With a filter for each series, 491 of 801 sums were not 0.

**Cause.** The gateway divides the filters into disjoint parts, and ran one whole read after another for them. Each pinned new snapshots.

**Fix** (c28ce14e). `Scope.narrow` makes one task, with the query's pipelines over again for each part, and the gateway unites the outputs of a
pipeline's copies. A pushed-down operator names its partner by number, so `Pipeline.after` renumbers it in each copy. The other read endpoints already sent one task.

**Tests.** `WriteEndpointsTest.aQueryWithSeveralFiltersShowsNoHalfOfABatch`, which failed without the fix, and `aQueryThatItsFiltersWouldMakeHugeIsRefused`.

**Cost.** No message changed: a new gateway gave the right answer over nodes of 0.5.0. A storage node now holds the working memory of all parts at once.
The task is up to 32 times as large, so one of several parts and over 16 MiB gets 400. That takes hundreds of selectors together with tens of kilobytes of filters.

**Not chosen.** Filters with alternatives in the task itself. They would be smaller, but older nodes would skip the new field and answer too much.
