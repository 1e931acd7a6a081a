# How old a request is when a gateway reads it

An abandoned write must never overwrite one that was sent 30 s later. Its deadlines take 26 s, so the gateway has to know how long it lay unread.

## The problem

0.6.0 worked that out from causes. `Pauses` and `Standstills` noticed pauses on the gateway's loop, `CatchUp` swept the accept queue and all loops after each, and
`PausedBytes` marked what a sweep left behind. Each newly found cause had needed another rule, and three were still open:

- With 1,024 descriptors and 1,100 idle connections, a write waited 32 s to be accepted and then undid a correction. There was no pause to notice.
- After a pause, a [lack of descriptors](bugs/no_descriptors_undo_correction.md) ended the sweep too soon.
- One time served all sockets, so a storm of connections [refused fresh writes](bugs/sweep_refuses_fresh_writes.md) on others for 37 to 41 s of 44.

An HTTP thread that alone was starved also went unseen, since the pulse was another thread's.

## The rule

Bytes count from the last time at which they were seen not to be in their socket. `UnreadBytes` already did that for pipelined requests, and now does it always.
It has four sources, and does not ask why bytes waited.

| Evidence | From |
| --- | --- |
| The connection did not exist | `tcpi_last_data_sent` at accept. Nothing has been sent yet, so later bytes do not renew it |
| A poll did not report the socket | `LastPoll`: each HTTP loop notes a time before one of its polls, twice a second |
| A read did not fill its buffer | The same time, since a pause may follow the read |
| The kernel had received fewer bytes | `tcpi_bytes_received`, asked only when a read leaves bytes behind |

A poll must report every ready socket, so a loop's array of events now holds as many as a server may have connections. A request has the longest wait of any of its
parts: the tail of a large body can look fresh only because the socket was full.

The result is a bound, up to half a second too long. A write's deadlines count all of it but the first second. The parsers refuse what is 2 s old, so a write that lay unread for 3 s gets 503.
That one second is also all that `NodeClock` must allow for after a suspension, which it used to assume.

Operators' changes use the same bound. `AdminCalls` keeps only its own loop's latest pause, for changes that were read before it.

## Not chosen

None of these was built.

| Option | Because |
| --- | --- |
| A pause of over 3 s ends every connection that lived through it | Each idle connection of a pool would fail its next request, however much later. Shorter pauses would have to add up, and a starved thread needs a pulse of its own anyway. With that pulse the exact rule is no longer |
| Closing and opening the listener after a pause | A reset does not tell a client that nothing was stored, and it misses a wait with no pause |
| `tcpi_last_data_recv` | Any later byte renews it |
| Receive timestamps (`SO_TIMESTAMP`) | Netty reads none from TCP |

I first disregarded any wait under 3 s. `NodeClock` then had to doubt 3 s of writes after a leap, and an idle gateway that had been suspended refused a write that it used to take.
The first version also took a loop's first connection for new, since the loop's time was made after the connection's. `aWaitToBeAcceptedCountsThoughMoreBytesFollowed` caught that.

## Starting and stopping

A gateway binds its port early, so that a failed start disturbs no one, but listens only once it is ready. Before, a writer that came in between waited and got 503, where a refused connection
would have sent it to another gateway. It listens after 10 s in any case, because `skerry status` must reach a gateway of a cluster that is down.

On SIGTERM it used to close its port at once, so a balancer that checks `/ready` every 2 s failed 44 of 300 writes. It now serves on for `--stop-delay`, 10 s by default.
Ending the delay once requests stop coming was not chosen: a slow sender looks the same as a balancer that has noticed. The price is that every orderly stop of a gateway takes 10 s longer.

## Results

One run each, on real processes and a busy machine.

| Case | 0.6.0 | Now |
| --- | --- | --- |
| A write waits 32 s to be accepted, with no pause | Undid its correction | 503 |
| 1,500 writes wait out a pause, with 1,024 descriptors | About 600 undid theirs | All 503 |
| Pauses of 1.2 s, 12 busy processes on the core, and a storm of connections | No steady write stored for 37 to 41 s | None of 1,035 refused; the longest gap was 1.8 s |
| Two gateways restart in turn, with a store that takes 0.15 s a call | 10 of 10 writers got a 503 | None |
| SIGTERM behind a balancer that does not retry | 44 of 300 failed | None |

Ten nodes on S3 were then restarted in turn, behind a balancer that checked every 2 s, wanted two failures and never retried. None of 13,580 writes and 694 reads failed, and the longest write took 0.47 s.
In the same run as an upgrade from 0.6.0, only the stops of the old gateways failed any, since they have no delay.

## Cost

One `getsockopt` for each connection, and two timers a second on each HTTP loop that has had one, in place of those on the acceptor and the gateway's loop. No format or protocol changed.

## What cannot be seen

- A wait before the machine: in a proxy, in the network, or in the client's kernel while the accept queue is full.
- A suspension, in which the kernel's clocks stop too. Only [other nodes' clocks](bugs/known_suspended_gateway_undoes_correction.md) show it, and not those of nodes that restarted or were suspended as well.
- Without epoll there is no `tcp_info`, and a poll may leave sockets out. The promise is for Linux.

## The rules in 0.9.0

These add to [the manual](../docs/promises.md).

A write that got no answer never overwrites one that was sent 30 s after it reached the gateway's machine. So one that lay unread there for over 3 s gets 503. This needs Linux.

## A write that no node will take

A write that reaches a gateway within a second of a node's leap is in doubt for good. It still waited out its 4 s before it was refused. Seed 1000 of `FAULTS_IN_OUTAGE` then paused the gateway too, and a region took nothing for 6.2 s, where 6 are allowed. An earlier seed had shown the same signs, and was not traced.

Refusing it at once was tried first, but a prompt resend then falls into the same second. So it is now refused as soon as a resend would be taken. The price is that a move to another node can no longer save it in the remaining 3 s.
