# Prometheus 3 counted a long series twice

Found by an independent test of clients and connectors.

**How it showed.** With a raised `--scan-memory`, Prometheus 3.5.3 read one series of 3.3M points as two with the same labels.

**Cause.** A series went on in a second frame after 32 MiB, and that client joins no frames.

**Fix.** A series has one frame. Past the 50 MB that clients take, the read fails: with 422, or by breaking off if the answer has begun.

**Test.** `RemoteReadResponseTest`.

**Cost.** A client that does join frames can no longer read over 50 MB of one series at once. The default memory never allowed that.
