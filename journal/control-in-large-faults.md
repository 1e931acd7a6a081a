# What the controller added to large faults

8e636a84 ran Tidewire's day with 150 storage nodes on separate machines, through a zone's loss and a loss of all power. These causes come from its controller's log. **But for one more restart, the fixes were shown in the model only.**

## A zone is cut off for 70 s

| Seen | Cause | Change |
| --- | --- | --- |
| 217 hand-overs of topics in two minutes, 20 to 60 at a time | The store was slow for all. Only leaders tried to change members, so only they said that it failed them. Each handed over to a node that had not tried yet | A leader must say so for 15 s, unless it is drained. A node that has said so gets no lead for a minute |
| Replicas that had just been copied were moved again | Evening out ran between the repairs | It waits until they have been over for 20 s |
| 20 topics had two replicas in one zone 85 s after the return | They went back one at a time | Four at a time, unless writes wait over 250 ms |
| 3,611 regions returned in about 20 s, with pauses of 273 ms in the mean and 2.3 s at p99 | Eight at a time to each of 50 nodes | 8 to 64 in all. The number grows with each pause under 100 ms, and falls with each other |

The price of the last is time. At the 0.5 to 1.2 s that a move took, 3,840 regions need 30 s at best and ten minutes at worst, and the balancer waits meanwhile.
A log node whose host took its core was called down for 0.7 s. That moved nothing, and was left.

## Every node loses power

18% of the regions failed over. Six JVMs started on each machine of three cores, and stalled each other.

- Nodes that had joined were called silent 53 times. 40 were back within 2 s, one after 4.6 s, and 12 after 12 to 21 s.
- 21 times the gateways' roll call missed a node. That verdict lasts for at least ten rounds.
- 1,766 regions left at once, when failover stopped waiting for late nodes: it took all that were down at that moment.
- No node arrived for 7 s while 49 were missing, and the lull was 6.5 s.

Now most nodes count as *starting* while over half were unready within 90 s and two still are. A start of over 10 s is taken to go on for half of its excess. Meanwhile storage nodes are treated as in a general lack of CPU: they may be silent for 5 s, and are neither slow nor a reason to hold a region. The roll call convicts nobody, and a silent machine is not given up sooner. A refused connection is still death at once.
The lull is at least half the time for which nodes had kept arriving, up to 15 s.

Keeping the verdicts and only putting off the failovers was not built. Each verdict would still have counted against the node's regions.

With that, 596baccb failed 3.4% over, on a slower store. Five nodes were called deaf, so a start now excuses that for 30 s. That has had no run of its own.

**Left.** A restarted node claims each region in vain once, since a new controller does not know the epochs.

## 120,000 regions on four nodes

Samples of [that script](bugs/one_death_topples_nodes_with_many_regions.md) showed what grows with the regions.

| Where | Change |
| --- | --- |
| A log client walked all its regions for each summons | Indexed by topic |
| The controller looked at every replay ten times a second: 23 to 29% of its loop | Only at regions that change |
| It failed 30,000 regions over in one turn | 2,000 a turn |
| A node got all its orders in one delta, and was called deaf | 1,000 under way |
| It surveyed two nodes' regions each second: 19% of its loop | 4,000 regions a second |
| A storage node looked for regions that want copies at each tick | Twice a second |

The controller still passes over forgotten nodes at each tick. Their ids must stay, since they may hold no lease.
