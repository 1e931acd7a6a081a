# A write that was pipelined in a paused gateway undid its correction

Superseded by [one rule for the age of a request](../age-of-a-request.md).

Found by an independent test of b59f8c77, which left it; 0.5.0 has it too. A write and a delete each lay behind a query in a gateway that was
paused for 33 s. On waking the queries took 1.5 s. The write then undid a correction, and the delete took a point written 33 s after it.

**Cause.** Both checks asked whether the request's turn came in the second after a pause, and only then took off its wait on
the connection. That wait counted from the waking, so it hid a pause of any length.

**Fix** (48ef8004). Pauses are judged at the time when the request can have been read: its turn, less its wait.
`Standstills` remembers a minute of them, so a later short pause does not hide a long one either.

**Tests.** `aWaitOnItsConnectionDoesNotHideThePauseBeforeIt`, in `GatewayNodeTest` and in `LateChangesTest`.

**Cost.** Such requests get 503. No format or protocol changed. Speed was not measured.
