# Open: a large pipelined write outlasts a pause

Found by an independent test of [the fix for small ones](bug-pipelined_in_pause_undoes_correction.md), 48ef8004 and d1a07397. No fix has been tried.

**How it shows.** A write of 270 KB, too large for the socket's buffer, is pipelined behind a query of 1.5 s while the gateway is paused for 31 s. It gets 204, and undoes a later
correction. A write that fits the buffer gets 503. It was not run on 0.5.0.

**Cause,** by reading. `HttpConnection.accept` calls `setHeld` for every part of a request, so the last part's wait counts, and that is near 0. The head's wait should decide.

**Also seen.** A burst of over 128 pipelined requests closes the connection, with one write stored and unanswered. 0.5.0 does the same, and the manual names no such limit.
