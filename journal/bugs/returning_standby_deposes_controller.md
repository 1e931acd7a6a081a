# A standby whose link returned deposed a healthy controller

Found in an independent run of the day on 41 machines, as a zone came back.

**How it showed.** All 150 storage nodes had to join a new controller, amid the zone's failover.

**Cause.** A second into the cut the standby sent its claim. The log client kept sending it until the link was back, and a claim cannot be withdrawn.

**Fix.** Once the active controller has been silent for the timeout, the standby first asks the log for the epoch, and claims only on the answer. If that took over three timeouts, it judges afresh as one that has just started, and so also asks the other nodes.

| Option | Verdict |
| --- | --- |
| Cancel a claim that is unanswered for a second | The kernel still delivers it |
| Claim only while other nodes are heard | A standby in a cut zone hears that zone. Counting a majority would stop a takeover after most nodes have really died |
| **A look-up first** | Chosen. At first it was sent only once the controller seemed gone, which for an isolated standby is after five timeouts, so a cut of 5 s still ended in a takeover |

**Cost.** One round trip to the log for each takeover, and up to 3 s if a silent controller's loss comes with an outage of topic 0 of over 3 s.

**Left.** A zone's cut of 1 to 4 s can still end in a takeover.

**Tests.** `TakeoverTest.aStandbyThatWasCutOffDeposesNobody`. `FailoverTest.aStandbyThatWasCutOffDoesNotActOnWhatItMissed` relied on this bug for its takeover. It now freezes the other controllers, and keeps its assertion.

An independent check found the changed `FailoverTest` as strict: it still fails without `doubtMassDeath`. Its longer wait is for the setup alone.
