# A suspended storage node logged an abandoned write over its correction

**Found by** an independent test of the suspected bugs. 0.7.0 has it too.

**How it showed.** The only storage node's clocks stood still with a large write in its socket, which got 504. A correction through another gateway overtook that write as the node woke, and was overwritten.

**Cause.** A part's deadline is on the storage node's clock.

**Fix.** Each frame also says what that clock should show, by the gateway's promptest reading. A node that is behind moves its `DeadlineClock` on. So the correction itself ends the old deadline.

**Test.** `SuspendedStorageTest`. The finder's script holds.

**Cost.** A number in each frame. If a gateway's monotonic clock leapt ahead, the other gateways would take that for their own suspension, and fail about a second's writes.

**Left,** by reading. A gateway that first hears the node after it woke cannot tell it of the suspension. In one run of that case the abandoned write was logged after its 504, but before the correction.
It was [reproduced](suspended_storage_meets_new_gateway.md) later.
