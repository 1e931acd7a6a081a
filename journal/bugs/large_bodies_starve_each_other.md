# Large bodies starved each other

**Found by** an independent test of 0.7.0. Sixty senders uploaded 20 MiB bodies, and none of about 1,100 uploads succeeded in 40 s.

**Cause.** Past seven eighths of the budget, every body older than 0.2 s was refused, whatever its progress. Newcomers filled the budget again before any ended.

**Fix** (19ae31e0). A body is [evicted only for one that ranks higher](../request-memory.md). In one run of the same case, 360 uploads succeeded.

**Cost.** A lock for each part of a body. A stalled body now keeps its memory for its 30 s, unless another needs it.

**Test.** `BodyBudgetTest.largeBodiesEndBesideEachOtherAndNoSmallOneIsRefused`, which failed when it was adapted to the old classes.
