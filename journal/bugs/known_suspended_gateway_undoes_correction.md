# A gateway whose clocks stood still undid a correction

Admitted in the journal or the manual, and shown on real processes by an independent test.

**How it showed.** A write lay for 33 s in a gateway whose monotonic clock stopped too. It was then stored over its correction.

**Cause.** `Pauses` goes by that clock alone. The storage node refused the first frame, whose deadline came from an old reading of its clock. But its reply
renewed `NodeClock`, and the resend got a later deadline.

**Fix** (25532c1a). `NodeClock` keeps how far ahead the node's clock was by its promptest reply. A reply that shows over 3 s more is a *leap*. Then, for that node:

- parts that were cut before count as older by the leap, in their deadlines and in when they are given up, so after a long suspension they get 504 at once;
- writes that arrived before, or in the next second, are not admitted, and get 503.

On a leap the gateway asks all other nodes. It also asks one silent node every 5 s, so that a leap is found before a new write meets it, and the allowance for drift stays small.

| Not chosen | Because |
| --- | --- |
| Compare with the last reply | One that waited out a plain pause makes the next look like a leap |
| One corrected clock for the whole gateway | One node's leap would refuse every region's writes, and make other nodes' deadlines too late |
| Dismiss a leap that another node does not show | That node may be on the suspended machine |
| The lease on settings | It runs on the clock that stood still |

**Tests.** `GatewayNodeTest.aWriteThatLayInASuspendedGatewayIsNeverStored`, which failed with the fix taken out, and two beside it against false alarms.

**Cost.** A comparison for each row in admission, not measured, and at most one probe every 5 s. A node whose first reply was over 3 s late, or whose own clock
jumps, gets a second's writes refused. No format or protocol changed.

**What is left,** by reading. A node that restarted during the suspension, or that the gateway had never heard, shows no leap. One that was itself suspended earlier hides a leap of that size for
a thousand times as long. An operator's change, and a frame that lies in a suspended storage node, are still aged by the clock that stood still.
