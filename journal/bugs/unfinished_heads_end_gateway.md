# Heads of many short headers stalled a gateway

A developer found it while fixing [slow readers](slow_readers_end_gateway.md). 8,000 clients each sent 5,000 very short headers, within
16 KiB, and paused. The gateway lived, but a write got no answer in 15 s.

**Cause,** from reading: a parsed header takes many times its bytes in heap, which nothing counts.

**Fix** (fa3b3331), and its cost: a request may have 200 headers, and gets 431 past that. The same clients then leave writes alone.

**Test.** `HttpServerTest.eachRequestHasALimitOnItsNumberOfHeaders`, which was run only with the fix.

## Heads within the limits

An independent test of 0.7.0 paused 19,500 clients in heads of 32 KiB. A gateway with `--gateway-buffer 128MiB` ran out of heap.

**Cause.** Each took about 80 KB that no budget counted. So did a whole head whose body never came. And Netty keeps room for a connection's longest line even while it is idle.

**Fix** (19ae31e0). `HeadMemory` charges all three to [a budget for heads](../request-memory.md#heads), of a 16th of the heap. Past it, the stalled and then the largest are closed.

**Cost.** An idle connection that once sent a long URL may be closed then.

**Test.** `HeadMemoryTest.connectionsThatKeepLongHeadsAreClosedPastTheBudget`, whose three cases fail without the fix.

**Left.** A connection's first 6 KiB and its TLS buffers are bounded only by the number of connections.
