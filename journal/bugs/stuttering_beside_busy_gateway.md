# A busy gateway excused a stuttering storage node

Found by [reading the new rule for a lack of CPU](../tests-for-0.9.0.md#the-guards-that-speed-work-touched).

**How it showed.** On one machine, with the gateway on a core beside six busy loops, a storage node that stopped for 630 ms of each 700 was not set aside in 40 s.

**Cause.** A starved gateway [speaks for its machine](../busy-or-faulty.md), and on one machine that lack is general. The excuse had no end.

**Fix.** The [share of silence](briefly_stopping_heir_not_set_aside.md) that ends a replay's excuse ends this one too. It took 5 s.

**Tried in vain.** That rule as it was also set aside the node of `SlowNodesTest.aLackOfCpuThatAllShareMovesNoRegion`, whose loop waits for threads that get no core. What tells the two apart is the node's peers: there they starve too. So a starved peer now counts as a stuttering one does, and at most a third may.

**Left.** While most storage nodes starve, a stutter is still excused.

**Test.** `SlowNodesTest.starvedGatewaysDoNotExcuseAStutterOfOneStorageNode`, and the script of this name.
