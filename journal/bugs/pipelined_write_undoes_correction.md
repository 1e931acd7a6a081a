# A pipelined write undid its correction

Found by an independent test of the log and the write path. Thirty writes were pipelined during a 33 s outage of the log. The last was stored
afterwards, over a correction that was sent 32 s after it.

**Cause.** A request's deadlines began when the one before it was answered.

**Fix** (b59f8c77). A parked request keeps the time at which it was read. Bytes that were left in the socket count from when
reading stopped, until the socket is next seen empty (`SocketBacklog`). Writes and changes take that wait from `HttpExchange.held`.

Two simpler ways were rejected, unbuilt. Closing the connection after a slow answer misses many answers that are each
a little slow. Counting until the connection is idle would refuse a healthy client that always has two requests under way.

**Test.** `HttpServerTest.aPipelinedRequestIsAsOldAsItsWaitWhetherReadOrNot`. It does not cover the line of `WriteApi` that uses the wait.

**Cost.** A write gets 503 if it was pipelined behind over 2 s of requests, or its client kept the socket full for that long.
No format or protocol changed. Speed was not measured.

A body that is sent slowly still counts from its last byte: until then the write has not reached the gateway.

This fix [refused steady pipelines](steady_pipeline_is_refused.md) and [missed a pause before the wait](pipelined_in_pause_undoes_correction.md). Both are mended.
