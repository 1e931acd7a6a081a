# Two lines without a timestamp got one time

`WriteEndpointsTest` sends 200 lines of one series at once, none with a timestamp. In one run all were acknowledged, and 199 were stored.

**Cause.** Each request read the wall clock on its parsing thread. That machine's clock moves in steps of 10 ns, so two threads can read one time, and the later point overwrites the other.
To confirm it, 800 connections sent such lines for 15 s. 9f15ece6 lost 164 of 500,800 acknowledged points. With the fix, all of 474,400 were stored.

**Fix.** `ArrivalTimes` never gives a time twice, unless the clock is set back by over a second. Two gateways could [still give the same one](untimed_lines_collide_across_gateways.md).
