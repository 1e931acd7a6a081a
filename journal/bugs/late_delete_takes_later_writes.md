# A delete that was held up in its handshake took later writes

Found by an independent test of deletes in 0.7.0.

**How it showed.** A client's packets were lost from just after its SYN. It gave its delete up, repeated it elsewhere, and wrote the series again. TCP then delivered the first copy, which took the new point.

**Cause.** A gateway refuses a change that may be older than its repeat, and bounded a request's age by its connection's. That counted from the accept, but the client had taken the connection for open long before.

**Fix.** The age now starts where the kernel made the connection, less the time for which it had repeated its half of the handshake. `TCP_INFO` gives the number of those repeats. The first comes after 1 s, and no client is taken to give up sooner.

**Test.** `HttpServerTest.aFirstRequestCanBeAsOldAsItsHandshake`, which holds a handshake up with `TCP_DEFER_ACCEPT`.

**Not taken.** Taking every first request for as old as the longest handshake would refuse `curl` each repeat for a minute.

**Cost.** Two system calls for each connection.

**Left.** The count is not read on other systems than Linux. Those, like [a proxy's delay](proxy_delays_delete_without_id.md), need a `request_id`. SYN cookies have [a fix of their own](late_delete_under_syn_cookies.md).
