# Two lines without a timestamp got one time

`WriteEndpointsTest` sends 200 lines of one series at once, none with a timestamp. In one run all were acknowledged, and 199 were stored.

**Cause.** Each request read the wall clock on its parsing thread. That machine's clock moves in steps of 10 ns, so two threads can read one time, and the later point overwrites the other.
This is inferred. An export of the log also had 199 points, two of them under 250 ns apart, but an export shows no overwritten point.

**Fix.** `ArrivalTimes` never gives a time twice, unless the clock is set back by over a second. Two gateways can still give one series the same nanosecond.
