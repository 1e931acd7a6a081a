# A gateway with full caches died of a burst

**Found by** an independent test of 0.7.0. A default gateway on 32 cores had seen 11.5M series. Twelve large panels read, 600 more agents began to send, and it ran out of heap.

**Cause.** Over half of the heap held what only saves work. The keys' numbers took a whole `--gateway-buffer`, and never gave any back. And each core had a parser, which keeps about 16 MiB.

**Fix.** The numbers get only what queries, queued bodies and unanswered writes leave of half the heap, but at least an eighth of the buffer. The pool has a parser for each 64 MiB of the buffer, and two at least.

**Not chosen.** A heap as large as the sum of all limits, which is about 3.5 GiB by default. Every deployment's memory would have to grow.

**Cost.** Under such load a gateway spells out more keys. By default it parses larger writes on at most eight threads, besides those for HTTP. Neither was measured.

**Test.** `PackingTest.numbersGiveWayToWhatElseNeedsTheHeap` and `ParsersTest.aSmallBufferHasFewParsersHoweverManyCoresThereAre`, which fail without the fix.

**Left.** By arithmetic, queries, unanswered writes, both parse queues, bodies, heads and a largest request still need about 2.4 GiB if all are at their limits at once. No run has shown that. The default heap [has since grown](gateway_budgets_exceed_heap.md).
