# Functions kept `__type__` and `__unit__`

Found by an independent test of clients and connectors.

**How it showed.** `sum without (instance) (irate(…))` gave two series of 1 for one of 2.

**Cause.** Only `__name__` was dropped.

**Fix.** They go wherever the name does, and before an aggregation if the name is due to go.

**Cost.** A look at a result's first labels. During an upgrade, a `group_left` join on a node of 0.9.0 can still keep them.

**Test.** `DroppedTypesTest`.

An independent test ran 23 queries with these labels on 0.9.0, a mixed cluster and this release, and found no wrong figure. A series that gains `__type__` within a window now gets 422 from `rate`, as two that differ only in their names do. `sum without (__type__, __unit__)` joins them.
