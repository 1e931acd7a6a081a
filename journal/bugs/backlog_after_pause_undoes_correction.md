# A backlog after a pause undid corrections

Superseded by [one rule for the age of a request](../age-of-a-request.md).

Found by an independent test of the clients; 0.5.0 has it too. 4,000 writes lay for 31 s in a paused gateway with one shared core. What it read in its
first second got 503. The rest got 204 and undid 3,887 corrections. A delete behind such a backlog took a point written 35 s after it.

**Cause.** `Standstills` assumed that all waiting sockets are read within a second of running time. It counted that second on the gateway loop,
whose pulses stay on time while the acceptor and the HTTP loops are behind.

**Fix** (a72733c7). Each request carries a time, and every pause that ended after it counts, for writes and for operators' changes. The second stays as the minimum.

- `CatchUp` keeps that time. After a gap of over 1 s in the acceptor's own pulse it holds it back until a sweep ends: the accept queue was empty or
  4,097 clients were taken, and then each loop has polled once, and once more for every 4,096 connections. So a sweep ends under any load, and with no pause there is none.
- One read need not empty a socket, and a sweep misses one that is moving between loops. `PausedBytes` keeps the old time for the bytes that the kernel had by then.

**Rejected, unbuilt.** Adding the backlog's time to a request's wait on its connection: a busy gateway would refuse fresh writes after a short pause.
The kernel's time of a socket's last data: reading a full socket lets more in, which renews it. Sweeping always: it wakes every loop of idle nodes.

**Tests.** `CatchUpTest`, and `aBacklogDoesNotHideThePauseBeforeIt` in `GatewayNodeTest` and `LateChangesTest`. Each failed with the fix taken out.
`aBacklogAfterAShortPauseAgesNoWrite` guards the other side. The move between loops has no test of its own. On real processes, one run each:

| Case | Result |
| --- | --- |
| The script, with the fix taken out | 3,958 of 4,000 undone |
| The script, and its control of 40 | None undone |
| 12,000 kept-alive connections | None undone |
| A delete behind 3,000 writes | 503, and the later point stayed |
| A pause of 8 s under 32 steady writers | The last write to be refused was sent 1.03 s after the waking |
| Twelve pauses of 1.1 s, 0.9 s apart, under those | None of 9,997 refused |

**Cost.** Fresh writes get 503 for as long as the backlog takes, while `/ready` says yes after the first second. Every node has one more timer, twice a second,
and its first pause starts the HTTP threads that it had not used yet. No format or protocol changed. Speed was not measured.

**Checked since.** In an independent test, backlogs of 35 s and 98 s held, and so did pipelined pairs of requests on epoll and on NIO.
It found that [a slow start](slow_start_undoes_correction.md) was not counted, which is fixed.

**Left.** A gateway that is [out of file descriptors](no_descriptors_undo_correction.md) ends its sweep too soon. Short pauses under a storm of connections
[refuse fresh writes](sweep_refuses_fresh_writes.md), which this fix caused. By reading only: an HTTP thread that alone is starved; `Standstills` forgets a pause after a minute,
though the backlog of 98 s held; and without epoll nothing marks the bytes that a socket's first read leaves behind, though the pairs held.
