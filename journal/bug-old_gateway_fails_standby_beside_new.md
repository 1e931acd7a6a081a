# Open: `old_gateway_fails_standby_beside_new`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/old_gateway_fails_standby_beside_new.py) shows it, and the finder's note follows.

- Kind: a client's error in a plain rolling upgrade; minor (one 504 after 4 s, then the old gateway stores both replicas).
- Promise: U1, docs/runbook.md: "With two gateways ... writers see no error".
- Trigger: 0.5.0 with a replica label and two gateways. g1 is upgraded, and the replica that 0.5.0 calls standby writes through g2. That holds even if the changelog is followed, when the replica that is stopped is the elected one.
  The changelog does not say which to stop. No fault.
- Expected: 204. Got: 504 after 4.3 s, "another gateway has not said which HA replica it stores".
- Runs: 2 of 2; the control (g1 restarts on 0.5.0) holds. 0.5.0 alone does not have it.
- Cause: 0.6.0 removed `ReplicaMessage`, so a new gateway is live but never answers an old one's `Proposal` (`Agreement.resend` in 0.5.0 ends the round after 16 resends).
- Also seen by the history checker in a fault-free upgrade under load, as the only client error.
