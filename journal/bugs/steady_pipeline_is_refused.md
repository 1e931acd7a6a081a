# A steady pipeline of writes was refused

Found by an independent test of b59f8c77, which brought it. One client kept 4 writes of 270 kB in flight on a connection to a
healthy cluster. 122 of 1,486 got 503, one of them 39 ms after it was sent.

**Cause.** `SocketBacklog` counted bytes from when reading first stopped until a read left the socket empty. A steady
pipeline never does that, so each write was as old as the stream.

**Fix** (d1a07397). During a backlog, after each round of reads and on resuming, the connection notes the time and the kernel's count
of bytes received. Bytes past that count came later. Bounding by the receive buffer's size was rejected, unbuilt: it can
grow to tens of megabytes, which a slower pipeline takes over 2 s to pass.

**Tests.** `HttpServerTest.aSteadyPipelineDoesNotAgeItsRequests` (its bound was given two more turns in 2cb44e05, after reasoning and not
after a failure; it still fails without the fix). `aPipelinedRequestIsAsOldAsItsWaitWhetherReadOrNot` now has an upper bound too.

**Cost.** One more handler on each connection, and a system call for each round of reads during a backlog. Speed was not
measured. No format or protocol changed.

**Not covered.** The count is Linux's. Without epoll the old rule holds, which is safe but can refuse such a pipeline.
Bytes that still lie in the client's own buffer have not reached the gateway, and count from when they do.
