# A large pipelined write outlasted a pause

Found by an independent test of [the fix for small ones](pipelined_in_pause_undoes_correction.md), 48ef8004 and d1a07397.

**How it showed.** A write of 270 KB, too large for the socket's buffer, was pipelined behind a query of 1.5 s while the gateway was paused for 31 s. It got 204, and undid a later
correction. A write that fitted the buffer got 503.

**Cause.** `HttpConnection.accept` set the request's wait at every part, so the last part's counted, and that is near 0.

**Fix** (25d2c30a). The wait is the head's, and cannot be set again.

**Also fixed.** A burst of over 128 pipelined requests closed the connection, with one write stored and unanswered: Netty's codec has that limit.
Lifting it alone would let one read of 256 KiB park 14,000 requests. So 1,024 may wait, all of those are answered, and the last answer says `Connection: close`.
A longer pipeline that comes in smaller reads is answered whole. Past the limit, unread bytes can still make the close a reset.

**Tests.** In `HttpServerTest`: `aPipelinedRequestIsAsOldAsItsHead`, `answersEveryRequestOfADeepPipeline` and `aPipelinePastTheLimitIsToldWhereItEnds`. Each failed with the fix taken out.

**Cost.** A write whose head waited over 2 s gets 503 even if its body came later. No format or protocol changed, and speed was not measured.
