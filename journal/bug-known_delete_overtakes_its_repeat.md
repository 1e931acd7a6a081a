# A delete that was held up on the network follows its repeat

**Open.** Admitted in the journal or the manual, and shown on real processes by an independent test. Packets to one gateway are lost for 3 s, on a
connection that stays open. The delete is repeated through another, and a point is written. The first copy then arrives and takes it.

**Cause.** The gateway knows only whether the connection is open, and how long the request waited after it arrived.
[Counting that wait](bug-known_delete_waits_in_paused_gateway.md) cannot help: this request has only just arrived.

**Why no exact fix exists for plain HTTP.** A client that deletes, writes, and then means to delete again on an older
connection delivers the same bytes at the same times. One delete must run, and the other must not.

Two fixes remain. Both were argued, and neither was built:

| Option | Against it |
| --- | --- |
| The request carries an id that its repeat shares | Prometheus' and InfluxDB's clients send none |
| Answer 503 and close, if an equal change was made since the connection was opened or last answered | The controller must keep recent changes across a takeover, and `Confirm` needs a new field. It misses a connection whose opening was held up too |
