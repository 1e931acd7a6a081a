# Pipelined requests could stop a gateway for good

Found by an independent test of limits. 12,000 senders pipelined two one-line writes while a storage node was paused for 2 s, and the gateway never answered anyone again.

**Cause.** A waiting request's body was a slice of the socket's read buffer, of up to 256 KiB outside the heap, and nothing counted it. With that memory full, the only threads that could free it slept in the allocator.

**Fix** (01816f5a). A part that must wait is copied, and charged to the budget for bodies. If that is three quarters full, its request gets 503, or the pipeline ends before it.

**Test.** `HttpServerTest.pipelinedBodiesCountAgainstTheBudgetAndGet503PastIt`, seen to fail without the fix.

**Cost.** One more copy of up to 256 KiB for a pipelined request. Others are untouched.
