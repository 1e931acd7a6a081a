# Noticing a dead node in a second, without false alarms

## The problem

Writes should resume within 2 s of a storage node's death, on machines where processes stall. Since the log
fences, a wrong verdict costs a failover and never an answer, so the timeout can be short. What remains is not to
be wrong often, and never about many nodes at once.

## Decisions

These were reasoned, and then checked by the tests named. We built only the chosen side of each.

| Question | Options | Chosen |
| --- | --- | --- |
| What is time? | The monotonic clock, or runs of the controller's own 100 ms timer | Timer runs. After a 20 s pause or an hour's clock jump, a clock says that everyone is dead; the count has not moved (`blamesNobodyForItsOwnPauseOrPartition`) |
| Who gets heartbeats? | The active controller, or all | All. If the controller dies with the node, a successor that starts its own second of waiting doubles the outage. With both frozen, writes waited 1.35 and 1.66 s in two runs on real processes |
| Is a broken connection death? | Yes, no, or ask again | Ask again: a second break with no word between is a refusal. A killed node's writes resumed in 152 and 234 ms |
| Which process speaks for an id? | The latest heartbeat, or one that echoes an offer | The echo. Incarnations are random, and a late heartbeat from a dead process would otherwise unseat the live one |
| What does an order say? | "Lead", with a ticket; or "lead at epoch *e*" | The epoch. The order is then a compare-and-set in the log, so a node that wakes after 15 s with an old order in its socket deposes nobody |

Heartbeats to standbys are not free. On a 15-node cluster the standby's loop used 1.8% of a core and the active
one's 2.5%, at about 80 wake-ups a second. Having a standby probe nodes only once it doubts the active one would
save most of that and add about 0.4 s to the double fault. We kept the simpler way.

## What we missed at first

- **Two active controllers for ever.** One seed in 5,000 ended so. An idle controller learns of its successor
  from a fenced append, a node's heartbeat or the successor's greeting; one that had lost its epoch before any
  node knew of it got none of them. It now asks the log every 5 s.
- **A node that is heard but cannot reach the log** kept its regions, and stalled every shuffled request. Storage
  nodes now say when no log node answers. That counts against them only while every topic has a leader, or an
  outage of the log would end in a failover of everything.
- **The controller's own burst of work.** With 1,000 real processes starting on 32 cores, placing 80,000 regions
  in one turn kept it silent long enough for the standby to take over. No harm came of it, but placement now goes
  2,000 regions a tick. That run, with the load average above 130, gave up on no live storage node.
- **A forced recovery can take the controller's stream back in time**, and with it a gateway's generation. Regions
  would take the new process's writes for repeats and acknowledge them unstored. We found this while writing the
  runbook, not by a test. Generations are now also reserved in the object store. Deriving them from the clock
  would have been simpler, but would add three bytes to every log entry and make safety depend on a clock.

## A machine or zone that falls silent

On separate machines at 5M points/s, a silent storage machine cost a wait of 2.0 s against a target of 1.5, of which 1.2 s was detection.
On a busy cluster some node has nearly always been late in the last minute, which stretches everyone's timeout by up to half.

| Option | Why not, or why |
| --- | --- |
| Halve the timeout | A collection or a stutter of 0.3 s would then fail a node over |
| More heartbeats | They gain at most 0.2 s, and are most of an idle node's wake-ups |
| Gateways and log nodes hear nothing either | That clears the controller's own network, but a paused process is silent to them too |
| Ask the node's kernel, by a new connection | It tells a pause from a dead machine, even for a lone node. But it needs a second timeout, a new call in the transport, and a model of it in the simulator |
| **All of a machine's or zone's nodes are silent** | Chosen, and the only one built (28e42159). A pause silences one process, not ten. It needs no message and no timer |

A place with three nodes or more gets half the timeout, unstretched. Most other nodes must have been heard over a beat later, which a cut at
the controller cannot bring about. A place that comes back at once, as a stuttering machine does, gets the full timeout for a minute, and
is examined for [slowness](slow-nodes.md) before the balancer fills it. A standby judges the active controller by its zone too.

These are the milliseconds until every region is served, in `SilentPlacesTest`'s model, over 20 seeds. They leave out the log's election and replay.

| Fault | Before | After |
| --- | --- | --- |
| A machine of four nodes, a second after another node stalled | 1,290 to 1,600, median 1,550 | 390 to 690, median 550 |
| A zone, with the active controller | 950 to 1,200, median 1,060 | 440 to 700, median 510 |

We expected timers between the verdict and the new routes, and found none: orders, claims and routes all follow messages. A *new* controller had two. It
looked at who was down, and at whether the rest had joined, only on its 100 ms tick. With only the second removed, the zone's row still reached 800.

On real processes under load, a zone of three storage nodes that got SIGSTOP was down after 0.43, 0.48, 0.56 and 0.56 s, and one of them alone after 1.07 and 1.10 s.

"Over a beat later" was first measured in ticks, which asked for up to 400 ms and put some verdicts off by a tick. It is now 300 ms by the clock.
Over 200 seeds, that took the first row's longest time from 700 ms to 640, and its median from 530 to 520.

A node that is alone on its machine keeps the full second, unless its zone goes too. The runs on separate machines were not repeated.

## A node that only the gateways have lost

Such a node kept its heartbeats and its log, so it kept its regions, and they took no writes until the cut
healed. The difficulty is that the witness may be the one at fault, and that the evidence vanishes with the
cure: once the regions have left, no gateway writes to the node, nobody complains, and the balancer fills it
again.

| Option | Why not, or why |
| --- | --- |
| Believe a gateway's complaint | One isolated gateway complains of every node |
| The storage node reports that no write arrives, as it does for a silent log | An idle node looks the same, and so does every neighbour while shuffled requests wait for the one that is cut off |
| Every storage node pings a few gateways all the time | At least 2,000 more messages a second at 1,000 nodes, on top of 13,000, for a rare fault. And during an upgrade, gateways that do not yet answer pings would condemn idle nodes |
| **A complaint starts a roll call** | Chosen. Nothing is sent in calm. Each gateway's answer covers all nodes, so it also shows whether that gateway deserves belief. The rounds go on while a node is down, so it returns on evidence |

Only the last was built. The messages are a protocol of their own, because a node ignores a protocol that it
does not speak, while a new field in the heartbeat would have needed a full stop to upgrade. The node is
failed over, not drained, since that path existed for the silent log and its regions take no writes anyway.

With real processes and packets dropped by the firewall, writers paused for 3.8 s in each of three runs.
`RollCallTest` has the cases that must move nothing: an isolated gateway, also while its links come back one
by one, and gateways that each miss a different node. A link that flaps every 6 s costs one failover. With
the complaint removed, the simulator's `CUT_FROM_GATEWAYS` fails.

## The rules in 0.7.0

| A node is down when | After |
| --- | --- |
| Its connection breaks and a new one is refused | At once |
| It is silent | 1 s (`--failure-timeout`); up to half as long again if live nodes were late in the last minute |
| It is silent while most nodes are starved of CPU | Five times that timeout. A node is *starved* if its loop waited for a core for a quarter of the last second, which only Linux tells |
| Its whole machine or zone is silent, with three or more nodes, while most others are heard | Half of that timeout. For a minute after coming back from a silence of 0.5 to 2 s, it gets the full time |
| Over two thirds of all nodes fall silent together | Five times as long, since the fault is probably the controller's. Once the first are back, the rest still have one timeout |
| It is heard but takes in no orders | 6 s, or the time for silence if that is longer |
| It is a storage node that no log node answers, while every topic has a leader | About 7 s |
| It is a storage node that the gateways cannot reach | 4 to 6 s from the first write that waits for it |

A controller does not count time during which it was itself paused. A standby takes over from a dead
or silent active controller after the same times as in the first three rows. Nodes share a machine if their addresses have the same host.

An active controller whose call to the object store fails has all controllers probe the store, every 2 s. If it fails three rounds running that a standby
passes, that standby takes over. While the store fails them all, it stays, and `/admin/problems` says so.

A down node's regions go to their followers, and otherwise to lightly loaded nodes. When every storage
node has been down, failover waits until all are back or none has arrived for 3 to 10 s, so a restart
of the cluster keeps its placement.

A gateway complains when writes or reads have waited 1 s for a storage node that says nothing. Then, once a second, three
gateways in turn ping every storage node. A node is down when most have missed it three rounds running, and up again
when half have reached it for ten. A gateway that misses over half of the nodes is not believed, so an isolated one
moves nothing.

## The rules in 0.9.0

These add to [the manual](../docs/controller.md).

While all storage nodes are silent, nothing moves. When they come back, as after a restart of the whole cluster, failover waits for as long as nodes keep returning, 3 to 10 s apart. The regions of a later node are served elsewhere, and go back when it returns.
