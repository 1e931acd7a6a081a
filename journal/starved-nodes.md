# Nodes that lack CPU

All runs were single ones on ten shared cores, at a load of 65 to 240. Trust only large differences.

## A storage node

Every wide read waits for the slowest node. The controller knew nothing of reads' waits, and load is work *done*, so a node that fell behind looked light.

In [the script](../testing/known-bugs/scripts/adapted/starved_node_holds_wide_reads.py), one of four nodes is put on a core with four busy loops. Five rules of the fleet come each second. Their median and longest wait, in seconds:

| From the fault | Before | 0 to 5 s | 5 to 10 s | 10 to 15 s | 20 to 50 s | Failed | Its regions of 320 |
| --- | --- | --- | --- | --- | --- | --: | --: |
| 8e636a84 | 0.09, 0.29 | 2.0, 9.9 | 17, 40 | 40, 40 | 40, 40 | 148 | 94 |
| 0fc783f3 | 0.04, 0.08 | 2.1, 3.4 | 0.31, 1.4 | 0.22, 0.36 | 0.19, 0.64 | 0 | 37 |
| 1cb7dcd7 | 0.04, 0.10 | 0.55, 1.3 | 0.21, 0.98 | 0.19, 0.32 | 0.15, 0.51 | 0 | 30 |

The client gave up after 40 s. No region failed over. That fault was not run on 150 nodes. Without the loops, at a load of 170, no region moved, but a rule took 2.5 s.

Each node now reports how long its wide scans wait, and for what share of the time its query threads have one. A node's *share* of the load is cut once scans have waited over 250 ms in three seconds, while it was 2.5 times as busy as the median. It is cut in that ratio, and ordinary moves follow. It grows by half after each 15 s in which the node is no busier than 1.25 times the median.

| Option | Why not, or why |
| --- | --- |
| The age of the oldest scan, against the peers' | Gateways bound their reads, so under overload the whole queue forms at the slowest node, even if that is only 5% slower. It would be cut, and then the next. By reasoning |
| All scans | One long scan of a site would accuse its node. Only wide ones go to all nodes alike |
| A fixed handicap, as for a hot region | Half a share is too little for a fifth of a core, and has no end but a timer |
| A verdict, and a failover | The node still serves what it can, and a failover is cold |
| **The threads' time decides, and the wait says whether it matters** | Chosen. The ratio also says how far to go |

Two things were wrong at first. The rule that keeps memory even stopped the moves, since three peers would have had a third more each. And a node whose regions could not leave was cut again and again.

A third showed on 150 nodes: after a restart on a slow store, 74 were cut within 20 s. So a scan counts no more once it has needed the store, and nobody is cut while over an eighth of the nodes are late or cut. Only the model shows that fix.

**Left.** No share changes during a failover, a drain or a return, with `--balance off`, or while most machines lack CPU. A node with at most two regions has no wide scans.

## A gateway

Gateways report the mean wait of their live writes. One that has waited for a core and been over 250 ms late in three seconds is told to be unready, as long as half of all gateways are ready and prompt. If those fall behind it returns, and none leaves for a minute.

In [its script](../testing/known-bugs/scripts/adapted/starved_gateway_stays_ready.py), one of three gateways shares a core with 40 busy loops, and senders heed `/ready`. Of 75 writes in each 5 s, these were late or failed:

| Build | From the fault |
| --- | --- |
| 8e636a84 | 23, 22, 22, 23, 22, 22 |
| The first rule, two runs | 23, 27, 25, 10, 3, 1; and 23, 0, 0, 0, 5, 11 |
| 1cb7dcd7 | 21, 0, 0, 0, 7, 9 |
| As it is | 14, 1, 0, 0, 2, 14 |

The first rule began to count afresh after any second without evidence. And with all three starved, 1cb7dcd7 sent one away for a while. A gateway at which no write had ended looked idle, so that now counts as room only if it neither starves nor was late just before.

An idle gateway cannot show that it is still starved, so it is tried again after 15 s, doubled each time. Each try costs its senders about 5 s of late writes.

## While writes are late everywhere

Urgent moves used to skip the check for overload. All balancing now stops while most gateways' writes wait over 2 s, a refusal counting as 5 s. Two exceptions keep that from being a trap. A straggler that waits for a core still sheds, since it may be the cause. And the pause ends after a minute, or nodes that were added to end an overload would never be filled. Only the model shows this rule.
