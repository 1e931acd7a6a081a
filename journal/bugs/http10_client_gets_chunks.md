# A client of HTTP/1.0 got chunk sizes among its rows

Found by an independent test of the gateway's HTTP layer.

**How it showed.** An export of over 128 KiB, asked for with HTTP/1.0, had status 200 and lines of hexadecimal between its rows.

**Cause.** Every streamed answer was chunked. HTTP/1.0 has no chunks, so its clients read them as data.

**Fix.** Such an answer is sent plain, and ends with its connection. That alone would let a short export pass for a whole one. So `UnframedAnswer` makes any earlier end a reset, that of a killed process too, and leaves out TLS's notice of an orderly end.

**Not chosen.** Refusing such requests is simpler. But nginx speaks HTTP/1.0 to its upstreams by default and understands chunks anyway, so its users would have lost their exports.

**A wrong turn.** The guard was first added on the connection's thread. A writer that failed at once could have closed the connection before it was there.

**Tests.** The two `…Http10…` cases of `HttpServerTest`, which fail without the fix.

**Cost.** A client of HTTP/1.0 that takes a reset for the end cannot tell that an answer is short.
