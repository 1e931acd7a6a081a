# A small write was refused beside large bodies

**Found by** the fault suite, once in 1,591 writes, and then by an independent test of 0.7.0. Beside sixty uploads of 20 MiB, one in seven writes of 3 KB that took 0.4 s to arrive got 503.

**Cause.** Two. Bodies were shed by age, even one whose bytes freed nothing. And a small body could take room only from bodies on its own thread.

**Fix** (19ae31e0). A [light body](../request-memory.md) is the last to be evicted, can evict on any thread, and has the last 16th of the budget.

**Cost.** Large bodies have that much less.

**Test.** `BodyBudgetTest`. It replaces `SmallBodyTest`, which asserted the second fault.
