# Short queries with monthly steps ended a gateway

**Found by** an independent test of 0.7.0. A hundred queries of 39 characters, each with 6,844 steps of a month, ran a default gateway out of heap.

**Cause.** A query is planned once for each run of equal steps, which gave each over 100,000 fragments. Nothing charged a plan, or stopped planning for a cancelled query.

**Fix** (27b0bd71). Each run is charged before it is parsed, at 1 KiB and 32 bytes a character, and each fragment at 768 bytes. Those are estimates. A charge also notices a cancellation.

**Cost.** The longest query takes 2 MiB more of its memory, and one of 10,000 selectors another 8.

**Test.** `QueryChargesTest.aPlanForEachRunOfEqualSteps` and `planningEndsWithItsQuery`, which fail without the fix.
