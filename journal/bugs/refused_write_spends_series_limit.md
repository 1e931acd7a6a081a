# A write that got 503 paid for its series

Found by an independent test of real clients.

**How it showed.** A write of 800 new series got 503 while the log stood still, and `/admin/limits` counted them. Its regions then moved. The repeat
was charged again, no longer fitted, and got 400.

**Cause.** Series were charged before admission, and only the leader's memory said that they were paid for.

**Fix** (b601ca5b). Series are charged once their write is stored. [The fuller entry](parallel_writes_count_series_again.md) has the
design, its cost and what was dropped.

**Test.** `SeriesLimitTest.aRefusedWritePaysNothingAndItsRepeatPaysOnceAfterMoves`, which fails on the old code.
