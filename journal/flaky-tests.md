# Finding the tests that fail only sometimes

## The problem

A system test that had always passed failed once in CI, on a real race in the product. Others could be hiding.

## What was tried

| Method | Runs | Found |
| --- | --- | --- |
| All system tests on 2, 4 and 12 cores, on disk and on tmpfs | 10 | Nothing |
| The same, while a script stopped a random process for up to 0.3 or 0.7 s, about twice a second | 4 | Nothing |
| Single classes again and again in one JVM | 4 to 76 each | The first two below |
| Reading the tests, then measuring the suspect | | The last two below |

The injected stalls were expected to find the most. Repeating one class found more, and cost less.

## What was found

**A stopping gateway lost writes' answers.** `RollingRestartTest` saw connection resets in 2 runs of 18. Both times
the gateway had ended its drain after one quiet second, with idle connections still open. The JVM then takes about
a third of a second to exit, and a client cannot see that it should not send. With 60 idle connections used 10 ms
apart across that moment, 32 to 34 writes got no answer, in each of three tries. The drain now closes them first: all 60 were seen
closed, and the test passed 28 runs of 28. Waiting for every client to come back was not built, since one idle
client would make each stop take 30 s. A request that crosses the close on the wire is still reset, as with any HTTP server.

**A test looked too early.** `HttpServerTest` expected a body to be freed once its answer had arrived, but it is freed
when the handler returns, just after. It failed in 11 runs of 36 on two cores, and in 0 of 40 on four once it waited.

**`up` said "ready" while regions still moved.** A storage node that starts half a second after the others misses the first
placement and gets its share by moves. On two cores that happened in 14 starts of 25, and in 2 the moves ended after
"ready", where they can refuse a user's own move. `up` now waits for even shares: 0 of 25, though 21 had a late node. The wait is
limited to 10 s, because with early writers the balancer goes by load, and the counts may never be even.

**A test could read Prometheus before its last scrape was stored.** This was never seen to fail. It now waits for the first missed scrape.

## What looked thin and was left

`MemoryBoundTest` wants 60% of the buffer in use and sees 60.4 to 61.6%, but 60% is the level at which the refusals that it
waits for begin. `AlertRulesTest` needs one read to meet a move or a failover by chance, and saw 7 to 158.
