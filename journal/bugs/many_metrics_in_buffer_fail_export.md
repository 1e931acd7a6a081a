# An export of 600,000 buffered metrics ran out of memory

**Found by** an independent test of exports. 0.9.0 brought it.

**How it showed.** With `--write-buffer 2GiB`, a buffer had one point of each of 600,000 metrics. Their export got 422 until a flush. With 4M, another db's tiny export took 11 s.

**Cause.** Each schema has its own groups, and a scan kept all those of a batch open, at 430 bytes a metric. Under few keys it also judged every schema's names before it looked at labels.

**Fix.** Among over 1,024 groups, those of which little is wanted are opened when they are read, and only the last few stay open. That leaves 210 bytes a metric, so a buffer is also full at 262,144 schemas. Where groups far outnumber keys, labels are matched first.

**Cost.** Such a scan opens each small group twice. A region with more schemas than that is flushed sooner, which only a write buffer far above the default could avoid before.

**Test.** In `ManyFieldSetsTest`: `aReadHoldsLittleForEachOfManyMetrics`, `aBufferIsFullBeforeItHasMoreMetricsThanAReadHasMemoryFor` and `aReadOfOtherLabelsDoesNotLookAtTheirNames`.

An independent check found [reads of 5,000 buffered measurements](changing_field_sets_kill_flush.md) right.
