# A standby that took over marked healthy nodes down

Found in the logs of the fault suite's new `link-controller-and-controller`, by the author of that scenario. **Fixed in 0eb03d38.**

**How it showed.** With the link between two controllers cut, they took turns about every 4 s. In two takeovers running, storage nodes were marked down within 0.3 s, and in one their regions failed over. Writes paused for up to 6.1 s, on an overloaded machine.

**Cause.** Nodes send no heartbeats to a controller that the active one holds to be down. That standby keeps them alive for five timeouts, since all are silent. On taking over it excused only those that it had already given up.
As the first nodes answered, the silence was no longer general, and the rest were overdue at once.

**Fix.** `Liveness.doubtMassDeath` counts overdue nodes as lost, so they get the same time to be heard.

**Test.** `LivenessTest.aStandbyThatTakesOverAmidSilenceGivesEveryNodeTimeToBeHeard` failed without the fix.

**Cost.** After such a takeover, a node that is really silent is found up to 5 s later. One that refuses connections is found at once, as before.

**What it left.** Two controllers that were cut only from each other took turns, until [a later fix](cut_controllers_take_turns.md).
