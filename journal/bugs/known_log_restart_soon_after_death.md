# A restart soon after another log node's death waited for the dead one

Admitted in the manual, and shown on real processes by an independent test. One follower was killed, and the other restarted a second later. The topic waited for the dead one, beside a spare.

**Cause.** A recovery asks every other stored voter, and a dead one was demoted only after 2 s of silence.

**Narrowed** (06cd9d09), not removed. When a process ends its connections break, and the leader knows at once. It now demotes a voter that has not answered within 0.3 s of a break, by the same steps as before.
The script, with its one second, now holds. A restart before the demotion is stored still waits: within about a second of a process's end, or 3 to 5 s of a machine's falling silent.

**Why the rest must wait.** Take voters L, D and R, and two runs.

1. L leads. D dies, and R restarts on its good disk.
2. L leads, and is paused. R elects D, while the store is away. The two commit a write, which is acknowledged. D dies, the client and its gateway restart, and R comes back with its disk as it was before that election. L wakes.

The second run has crashes, a pause and one old disk, all of which a topic must survive. L's memory, R's disk and the store are the same in both. If L and R go on in the first run they go on in the second, and lose the write.
So a fix must give up one of three things:

| Give up | How | Why not |
| --- | --- | --- |
| Old disks | R trusts its own disk | P6 |
| Elections while the store is away | Each term is stored before it commits, so R can read that L's was the last | A leader's death during any outage of the store would stop the topic, which is the likelier pair of faults |
| Freedom from clocks | L vouches that it heard R too lately for an election to fit in | No rule about what is committed may depend on a clock |

None of these was built. Five replicas avoid the choice, and [were built and dropped](../log-quorum.md#both-were-built).

**The wait ends by itself** when the dead node starts again, even on an empty directory, and the waiting node names it.

**Tests.** `DemotionTest.aSecondAfterAProcessHasEndedAnotherRestartsWithoutIt` failed in three of its four cases without the change. `aRestartAtTheMomentOfADeathWaitsOnlyUntilTheDeadOneIsBack` shows the wait that is left, and its end.

**Cost.** Even the quickest restart of a log node now demotes and promotes it, which leaves two small objects in the store for each topic.
