# Pipelining over HTTP/1.0 cuts an export's end

**Found by** an independent test of [f94d0bc0](http10_client_gets_chunks.md), which caused it.

**How it shows.** A client of HTTP/1.0 with keep-alive sends two more requests behind an export, the second while it reads. It gets a reset in place of the last 3 to 4 MB. The failure is visible.

**Cause.** Such an answer ends with its connection. The gateway has stopped reading for the parked request, so it closes on unread bytes, and the kernel drops what was unsent.

**Fix.** Where the server ends a connection that its client meant to keep, `LingeringClose` shuts only the output and drops what comes. The socket is closed when the client closes, or after 30 s.

**Test.** `HttpServerTest.anAnswerThatEndsItsConnectionSurvivesRequestsBehindIt`.
