# A proxy could deliver a delete after its repeat

Found by an independent test of deletes. It was [fixed in 0.9.0](../deletes-without-ids.md). The argument below assumes that every delete must be accepted.

**How it showed.** A proxy held a delete that had no `request_id`. The client gave up, repeated it, and wrote the series again. The proxy then sent the first copy on a new connection, and it took the new point.

**Why no fix exists.** Take a second history, in which nothing is held up: a client deletes, writes the series again, and then means to delete it again. In both, the cluster gets the same bytes, on new connections, at the same times.
In the first history the last request must take nothing. In the second it must take the point, since a delete covers every write that was acknowledged before it. Whatever the cluster does is wrong in one of them.
Only the client can tell them apart, and `request_id` is how it says so.

| Way out | Against it |
| --- | --- |
| Refuse a delete without an id | Prometheus's and InfluxDB's clients send none |
| Refuse an equal delete for some time | A proxy's delay has no bound, and the repeat after a timeout is such a delete too |
| Answer 503 once, and take the next copy | A proxy that retries sends that too, and two held copies pass |
| Redirect to a URL with a fresh id, which only a live client follows | `curl -X POST`, as Prometheus documents it, follows none, and would exit with 0 having deleted nothing |
