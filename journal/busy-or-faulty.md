# A busy machine is not a faulty one

## The problem

Overload must move no region as a fault would. It did, in two ways.

- **Three nodes with 6,000 regions, on four cores, and one is killed** (`tools/bench/store-trouble LAUNCHER many`). The two survivors were set aside as slow in turn, and each verdict moved all of one's regions to the other. That made 8,862 moves in one run and about 15,000 in another, where a survivor was also taken for down and for sick.
- **150 nodes on 32 cores, of which four are stolen.** Runs moved 165 to 4,044 regions of nodes that were judged sick, and failed up to 1,217 over.

Lateness was excused only while *most nodes* said that their loops waited for a core for a quarter of the time. We read each loop's time on a core and in the queue for one, as shares of a second:

| | Storage nodes | Gateways | Log nodes | Most nodes starved? |
| --- | --- | --- | --- | --- |
| The two survivors | Ran 30 to 50%, waited 50 to 70% | Waited 25 to 45% | Waited 12 to 35% | On and off |
| 150 nodes, behind | Waited 10% | Waited over 50% | | Never |

A loop that has little to do cannot wait for long, however full its machine is. So the idle majority outvoted those that knew.

## What was changed (afcc78f4)

| Change | Why |
| --- | --- |
| A *machine* is short of CPU if most of its nodes of any one role are starved | Its busiest role speaks for it. One odd process among its peers does not, and other machines gain no excuse |
| One question, `isBusy`, excuses late pings and slow probes of the store. They had different excuses | A replay filled the link to the store, and the heir was sick for it |
| A slow or sick node's regions count as a recovery, as a dead one's do | This is the bound: the heirs' machines get no verdict for lateness until they have replayed, or for 30 s |
| A ping's answer leaves at once | It stated the work up to then, and then waited for the end of a long turn, which looked like a stop. Found by reading |

They were measured only together. The run of three nodes then made the 2,000 failovers of the dead node and no other, in one run beside a build.
The full shape, with 2.6 cores taken by the host and writes 7 s behind for 25 s, moved no region for a fault.

The price: while a machine's gateways or storage nodes are starved, a process that freezes there is replaced after 5 s, and one that stutters is not set aside. A killed process, a silent machine and a bad network are found as before.

That rule also excused one starved machine among idle ones, for ever: in the model it kept its regions for all of 120 s, where the older rule set it aside. A neighbour that takes its cores would have slowed every shuffled write.
So the lack must now be general: of most nodes, or of most machines with storage nodes. Both cases above still are, by reading and in the model. They were not run again.

| Not built | Why |
| --- | --- |
| Count the wait for a safepoint as the node's own work | It was our first guess. But it was 3 to 11% of the survivors' pauses, and the JVM tells it only through an internal class |
| A loop that is never idle counts as starved | One sender that writes flat out would then stop the balancer |
| A cap on the regions that one verdict moves | A shuffled write waits until the last has left |
| The kernel's figures of pressure | They count cores that the cluster may not use |

## Compilers starved the scans

With no core stolen, the full shape refused 758 panels in its first 45 s, and a rule of the fleet took 28 s, while eight cores stood idle.
Scans and optimizing compilers shared one third of the cores, at one priority. [Leases](slowest-writes.md) let 22 scans run, and nothing bounded the 150 compilers. So scans got about an eighth of that third.

Compilers now have the second third. One run each:

| | Together | Apart |
| --- | --: | --: |
| 12 nodes on five cores with one stolen, cold: a rule of the fleet, p50 and p99, s | 5.7; 14.7 | 2.0; 9.2 |
| The same: a panel | 3.6; 18.9 | 1.1; 14.7 |
| The same: Prometheus' writes | 2.4; 8.0 | 0.9; 6.7 |
| The full shape: the longest rule of the fleet, s | 28 | 5.5 |
| The same: panels refused | 758 | 16 |
| The same: writes' worst p99 at the start, s; writes refused | 2.4; 0 | 10.7; 774 |

The full shape's second run had much other work in it, and the host took 2.6 cores against 0.6. **Its writes began worse.** Two other causes of that were found: a backlog made gateways drop their keys' numbers, and that build's training had doubled the compilers' queue. Whether the second third adds to it was not measured apart.
A lower priority for compilers was not tried: one that loses its core inside the JVM holds up its node's collection.

## Reads that queue at a start

A queue of over 50 reads that grew for 2 s was cut to two seconds' worth. An ordinary day does that at any cold start: a slice refused 97 panels, though it had caught up after 10 s.
A queue of up to 400 may now grow for 15 s (85891958). A storm passes 400 at once, and is cut as before. The price is that a mild excess waits for longer before it is refused.

Long panels gave way to refused writes only if most storage nodes were late. They now also do if the gateway is starved and those nodes share its machine. Only a model shows that rule by itself.

## Stalls, and past the limit

One run each, on slices.

| Run | Result |
| --- | --- |
| 12 nodes; all nodes stall for 10 s, and later all storage nodes | Waits were normal 4 and 3 s after. No region failed over |
| Three nodes on two cores, cold, offered 0.75M points/s | They took 0.6 to 1.1M from second 25, and never made up the start. 0.35M points per CPU-second |
| The same, offered three times that | 0.2 to 0.4M until second 40, while nearly every point began a series, and then 0.6 to 1.2M. 0.32M per CPU-second |
| Three warm nodes, offered 1.25M, on four cores, then two, one and four again. The host took a third of the machine | About 0.5M per CPU-second at first, and a third of a million on one core and afterwards. It never caught up |

No region moved for a fault in any of them, and no checked answer was wrong. Goodput for each core sags by up to a third, and does not collapse. What breaks first:

- **Small senders with few connections.** Their requests wait unread, behind a gateway's one busy HTTP thread. The gateway sees short waits, refuses nothing, and so goes on serving panels.
- **Rules of many regions.** They were refused while sites' panels were answered, since each window of reads judges by itself. That is not the promised order.
- **Compilers,** which give way and so leave the code slow. At normal priority the first run's rules had no error but for the fleet's, and its writes were no better. The host was busier then, and it was not adopted.

## The rules in 0.9.0

These add to [the manual](../docs/controller.md).

### Bad links

When a link is cut, the controller has other nodes measure their links to both ends, and [sets one end aside](../docs/controller.md#slow-nodes) until the link is mended.
A log node that the active controller cannot reach counts as down, and other replicas take the lead of its topics.
A gateway that misses over a third of the storage nodes moves nothing. It becomes `sick`, and is not ready as long as another gateway is well.

### Sick nodes

When a storage node's calls to the object store fail or lag, it and five others upload a probe. If it alone fails or is far slower, it is `sick`, and its regions fail over.
It returns once it passes again. If the store fails for all, nothing moves, and a [busy](../docs/controller.md#slow-nodes) node's slow probe does not count.

A log node that cannot use the store is named among the problems. It hands over the topics that need a change of members, and other spares are chosen before it.

### Slow nodes

A shuffled write waits for every storage node and topic, so one slow machine would slow them all. Gateways therefore ping suspected nodes beside healthy ones.
A node is set aside as `slow` if, unlike its peers, it keeps answering late, loses 3% of its packets, or has a slow log disk. Its regions fail over, or other replicas lead its topics.

At most a third of the nodes are set aside. One returns after keeping up for 15 s, which doubles at each relapse up to 15 minutes.
A storage node is not set aside for late answers while its machine is *busy*: it replays after a failover, or shares in a general lack of CPU. A machine is short of CPU if most of its nodes of one role wait for a core for a quarter of the time. That is general if such machines hold most nodes, or are most of those with storage nodes.
Watch a node's `WAIT` in `skerry status`, which is the time from sending it rows until they are acknowledged.

### Held regions

A region that kills or stalls its leaders, as by exhausting their heap, must not be passed round the cluster. It is `held` when three leaders in a row die soon after replaying it, or four are taken for down.
It is also held when more die later than chance explains. Between two storage nodes that takes seven deaths, one more for each halving of their regions, and at times one to confirm it.
Its writes are then only logged, and reads of it fail. Its heaviest senders are soon [slowed](../docs/storage.md#memory), and all are refused once the writes take about half of the log disks' room.

The controller tries it again after 20 s, and then ever more seldom, up to hourly. To lift a hold at once, move the region to the node that already leads it.
