# A move stopped writes for 22 s at a gateway that was cut off from the log

**Found by** an independent test of [the fix for suspended gateways](suspended_gateway_meets_new_node.md), which caused it. No release has it.

**How it showed.** A gateway held its lease from the store. A region moved to a node that it had never heard. The writes in flight got 504, and later ones queued behind them.

**Cause.** Only the lease's witnesses could vouch that the gateway's clock had run.

**Fix.** After half a second in which no witness shows a leap, the new node's wall clock vouches, unless it is over 3 s ahead of the gateway's.

**Test.** `SuspensionTest.norIsTheWitnessesSilenceIfTheNewNodesWallClockAgrees`.

**Cost.** Without the witnesses, a new node's wrong clock and a suspension look alike. One that is ahead still holds those writes for 22 s (`skewed_move_stalls_cut_gateway`), and one that is behind hides a suspension of that length.
That last has [its own note](slow_clock_hides_suspension.md).

**Considered for the stall, and not built.** The region's old leader could vouch, since the gateway has read its clock before. But it may share the suspended machine, which is just when its regions go to a new node. That would trade a stall for a wrong answer.
