# Pipelining over HTTP/1.0 cuts an export's end

Open. **Found by** an independent test of [f94d0bc0](bug-http10_client_gets_chunks.md), which caused it.

**How it shows.** A client of HTTP/1.0 with keep-alive sends two more requests behind an export, the second while it reads. It gets a reset in place of the last 3 to 4 MB. The failure is visible.

**Cause.** Such an answer ends with its connection. The gateway has stopped reading for the parked request, so it closes on unread bytes, and the kernel drops what was unsent.

**Why the fix stays.** Before it, every client of HTTP/1.0 got chunk marks inside its data.

**Not tried.** Reading and dropping what comes, then shutting only the output, and closing at the client's end or a deadline.

**Test.** The script of this name.
