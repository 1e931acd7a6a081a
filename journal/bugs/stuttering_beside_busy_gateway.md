# Open: `stuttering_beside_busy_gateway`

Found by [reading the new rule for a lack of CPU](../tests-for-0.9.0.md#the-guards-that-speed-work-touched).

**How it shows.** On one machine, with the gateway on a core beside six busy loops, a storage node that stopped for 630 ms of each 700 was not set aside in 40 s. Without the loops that took 4 s. One run each.

**Cause.** A starved gateway [speaks for its machine](../busy-or-faulty.md), and on one machine that lack is general. The excuse has no end.

**Why it stays.** [No line was found](../slow-nodes.md#what-a-lack-of-cpu-cannot-explain) between a stop and the stalls of a healthy node that lacks CPU.

[The rule for heirs](stuttering_heir_not_set_aside.md) was tried here too, and set the node aside in 4 s. But it also set aside the node of `SlowNodesTest.aLackOfCpuThatAllShareMovesNoRegion`, whose loop waits for threads that get no core.

**Test.** The script of this name.
