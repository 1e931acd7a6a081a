# A gateway that stuttered refused every write

Superseded by [one rule for the age of a request](../age-of-a-request.md).

Found by an independent test of b59f8c77, which brought it. A gateway stood still for 1.1 s in every 2 s. From the third pause on
it refused all writes, 133 of 160, though no answer took over 1.1 s. In the simulator it refused operators' changes too.

**Cause.** `Pauses` and `AdminCalls` each joined pauses that were under 1 s apart into one, which kept the start of the first for good.

**Fix** (48ef8004). Both now use `Standstills`, which keeps each pause apart. A pause stops counting once the process has run
for 1 s after it, in however many pieces. In that second `Pauses` pulses every 50 ms: at 500 ms, up to half a second of
running would count as part of the next pause. Pulsing that fast always was rejected, unbuilt, as it would wake idle gateways.

**Tests.** `shortPausesWithTimeToReadBetweenThemRefuseNothing`, in `GatewayNodeTest` and in `LateChangesTest`.

**Cost.** About 20 more timers after a pause. A second pause no longer begins the first one's second again, but only puts off what is left of it.
No format or protocol changed. Speed was not measured.

A gateway that stands still for over 3 s within 1 s of running still refuses writes, as it cannot tell that they are new.
