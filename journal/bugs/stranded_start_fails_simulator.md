# The simulator left down a node that had to end

**Found** by `RunTest`, at seed 172 of `CHAOS`, after other changes had shifted the seeds.

**How it showed.** A gateway ended with "no controller or log node that it knows has answered since the store came back", and the run failed with `NoProgress`.

**Cause.** The gateway [started without the store](../starting-without-the-store.md) and was cut off 3 ms later. Before the cut healed, both controllers and all three log nodes had restarted.
So no process had a voucher in common with it, and it could not tell their cluster from a copy. It ended after 30 s, as it is meant to. A supervisor would have started it again, but the simulator did that only for an outdated start.

**Fix.** The test was wrong, and the product is unchanged. The simulator also restarts such a node if no running controller or log node shares a voucher with it. That goes by the processes' credentials, and not by the reason that the node gives.
The manual now names this exit.

**Weighed and not done.** The node could judge its peers by its unconfirmed store. But if that were a copy, the copy's controller would confirm it, with the original's regions in its memory.

**Tests.** `StoreOutageTest.aRestartedNodeEndsOnlyIfNobodyIsLeftToVouchForIt` fails without the restart. With one log node left, the gateway must go on.

**An independent check of 7520493d6**, which took a lost `last-start` for an outdated one, found it weaker: a node that ended without need was restarted if a fault had harmed its directory.
The simulator now compares the store's newest start with the process's own. `aStartThatEndsWithoutNeedStaysDownThoughItsDirectoryIsLost` fails with the former rule.

**Seeds.** Of seeds 0 to 2999 before the change, only 1561 failed, in the same way, with a storage node. It passes now, as do seeds 3000 to 7499.
