# Two gateways gave lines without a timestamp one time

Found by an independent test of the manual's caveats. Through three gateways, 5 of 214,401 acknowledged lines of one series were missing.

**Cause.** The [earlier fix](untimed_lines_share_a_time.md) made times unique within one gateway.

**Fix.** Time is cut into periods of 4,096 ns, and a gateway gives only the nanosecond of its slot, once in each period. The controller hands out slots, so nothing is left to chance. A gateway that has no slot yet is not ready, and answers such lines with 503.

A coarser grid has a cost that I saw late: after its clock is set back, a gateway would meet its own earlier times 400 times as often as before. So each slot has four nanoseconds, and takes the next at each such step and each restart.

**Cost.** Times are up to 4 µs early. Past 244,000 requests of lines a second, one gateway's times run ahead of its clock. Gateways whose slots differ by a multiple of 1,024 can share a nanosecond, which takes one that outlives 1,023 later ids.

**Test.** `ArrivalTimesTest.gatewaysThatReadOneTimeGiveDifferentOnes`.
