# A gateway that woke from a suspension answered by old settings

**Found by.** The author of [an earlier fix](suspended_gateway_misses_restart.md), which left it.

**How it showed.** The lookback was raised while a gateway's clocks stood still. Its first query went by the old one.

**Cause.** The lease on the settings ends by the gateway's own clock.

**Fix.** A read waits until a question that was asked after it arrived has renewed the lease (`SettingsLease.confirm`). Reads that wait together share a question.
Writes need no round trip: their deadlines have passed at the storage node, whose reply shows the leap, and the gateway then gives up its lease.

**Test.** The two cases on the lease in `SuspensionTest`. The script failed before the fix and holds after it.

**Cost.** A round trip to topic 0's nodes before each read, not timed. While most of them are silent, a read waits 100 to 200 ms and then for the store. With neither, reads wait at once, and not only after 5 s.

**Left,** by reading. A write that is refused for a limit asks no storage node, so a woken gateway can refuse one by an old limit until it hears any node. A suspended storage node still trusts its own lease for the rest of its 5 s.

**Measured since.** With a gateway cut off from two witnesses, and a store that takes 1 s a call, reads took 3 s where they had taken 11 ms. At about 2 s a call, some got 503 in two runs of six. [Healthy reads](../cost-of-0.8.0.md) take up to 2 ms longer.
