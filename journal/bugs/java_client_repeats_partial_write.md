# InfluxDB's Java client for 1.x resent a batch with one bad point at every flush

Found by an independent test of real clients.

**How it showed.** After 8 flushes, a point without a timestamp was stored 8 times, another sender's correction was overwritten, and none of
7,000 later points was stored.

**Cause.** That client ignores the status. It gives up only if `error` has one of InfluxDB's phrases, and `partial write: line 2: …` has none.
Our tests had only the client for 2.x, which goes by the status.

**Fix** (90c71b8f). `Style.Lines` sees that every 4xx of a line protocol write has `unable to parse`: bad lines, retention, `max_future`, the limit on
new series, and a write refused whole. The server's own 413 has it too, and a token's 401 and 403 have `authorization failed`. A 503 or 504 has neither, and is repeated.
The phrase goes at the end, since `skerry import` and other programs match the opening `partial write: line N`.

**Other clients.** vmagent, given one sample past `max_future`, went on and left a later correction alone. Prometheus, Telegraf and the OpenTelemetry exporters were not run again
for this: their statuses and opening words are unchanged.

**Tests.** `InfluxOneClientTest`, with the library itself. Its tests of a bad point and of wrong tokens failed without the fix.

**Cost.** Longer texts. With a wrong token this client now drops a batch and calls its error handler, as it does against InfluxDB; before, it held the batch in silence until its buffer was full.

**A wrong guess.** We expected bad lines with `accept_partial=false` to lack the phrase too. They had it; only the limit on new series did not.
