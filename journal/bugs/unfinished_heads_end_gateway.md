# Heads of many short headers stalled a gateway

A developer found it while fixing [slow readers](slow_readers_end_gateway.md). 8,000 clients each sent 5,000 very short headers, within
16 KiB, and paused. The gateway lived, but a write got no answer in 15 s.

**Cause,** from reading: a parsed header takes many times its bytes in heap, which nothing counts.

**Fix** (fa3b3331), and its cost: a request may have 200 headers, and gets 431 past that. The same clients then leave writes alone.

**Test.** `HttpServerTest.eachRequestHasALimitOnItsNumberOfHeaders`, which was run only with the fix.

**Left.** A head within the limits still takes some tens of KiB that no budget counts.
