# `/labels` listed `__name__` after every series was deleted

**Found by.** A lead from an independent test of deletes, rules and read routes. It then showed on real processes.

**How it showed.** After a delete of everything, and before its purge, `/api/v1/labels` answered `["__name__"]`.

**Cause.** `RegionView.labelNames` listed it for each file and buffer in the range, whatever deletes had left of it.

**Fix.** 3648d353. It is listed only if the source still lists a metric.

**Test.** `DeletedLabelsTest.norIsTheMetricsLabelListedWhenNoSeriesIsLeft`, which fails without the fix.

**Cost.** The look-up also reads each file's first metric name, which was not measured.
