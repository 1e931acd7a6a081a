# InfluxDB's Java client resent a partial write if it asked for MessagePack

Found by an independent test of real clients, as a remainder of [java_client_repeats_partial_write](java_client_repeats_partial_write.md).

**How it showed.** With `ResponseFormat.MSGPACK` and one point past the retention, a point without a timestamp was stored ten times, and another sender's correction was undone.

**Cause.** That client decodes an error in the format that it asked for, whatever the answer's type. It failed on our JSON, never saw the phrase that ends its retries, and sent the batch at every flush.

**Fix.** A request with `Accept: application/x-msgpack` gets the errors of writes, tokens and the server as a map with `error`, as from InfluxDB.

**Test.** `InfluxOneClientTest` runs the real client in both formats. Both new cases fail without the fix.

**Cost.** One more library, `msgpack-core`.
