# One cut link to a log leader stopped every shuffled write

Admitted in the manual, and shown on real processes by an independent test. **Fixed in 2e060d96.**

**How it showed.** One of two storage nodes was cut from the log leader for 60 s. None of 120 shuffled writes was taken, every node was `up`, and no problem was listed.

**Cause.** A storage node reported the log as silent only if no log node at all answered. The followers did, by pointing at the leader. Nothing else looked at that link.

**Fix.** A storage node complains when it has sought a topic's leader in vain (`LeaderSearch.inVain`). The controller (`LogLinks`) then has it and three others measure their links to every log node, once a second
(`LogCaller`). An end of a bad link is blamed only if the other end's other links are sound. So a log leader that no storage node reaches loses its lead and no region moves, and a fault of all links moves nothing.
The blamed end is set aside as a slow node is, within the same limit of a third. The link is measured until it is mended, so the node does not return into the cut.

A log node counts only in a round in which it also answered the controller's own ping. That keeps a pause, or a release that does not answer such pings, from passing for a cut.

| Not chosen | Because |
| --- | --- |
| Relay appends through a follower | Fencing and receipts rest on who holds the connection, and a lossy link would still be used |
| Mark the storage node down when any topic is silent | A log leader that is cut from all storage nodes would take every one of them down |
| Always move the lead | It needs both followers to be well, and helps no storage node that is cut from two log nodes |

**Tests.** `BlameForLinksTest`, and the simulator's `CUT_LINK` through `BadLinksTest`. Both failed on the code before the fix. `CUT_LINK` cuts one link between each two roles, in each direction and in both,
and 540 new seeds passed. The fault suite's 24 `link-*` scenarios passed on real processes, with pauses of 4.4 to 4.8 s for this link. The script took 119 of 119 writes.

**Wrong guess.** The scenario first demanded that nothing waits from 10 s after the cut. Two of 108 seeds failed. In one, the cut link carried nothing until a topic's lead moved 10 s later. In the other the only region
kept moving, and no verdict had yet been reached. A link is noticed only when work waits for it, so `ClientsPauseOnce` demands one pause of at most 10 s, wherever it begins.

**Cost.** Five new kinds of message, which 0.5.0 drops, and no stored format. A link is judged once the controller and both of its ends run 0.6.0; with log nodes of 0.5.0 the cut stopped writes as before, and nobody was set aside.
While a storage node complains or is suspected, it and three others ping each log node about 50 times a second. A cut link costs a storage node's capacity. A new controller finds the verdict again, after another pause.
