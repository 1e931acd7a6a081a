# Setting slow machines aside

## The problem

A shuffled request waits for every storage node and topic. In 0.4.0 a machine that limped set everyone's wait for as long as it
limped: it kept its heartbeats, so nothing reacted, and the balancer gave it more, since it wrote less.

The runs below had three machines as network namespaces on four shared cores, joined by a small user-space router that delays or
drops what one machine sends, so TCP's own recovery is in the figures. Each machine had one log node and one storage node.
Beside 30,000 shuffled points/s, a probe wrote to all regions 20 times a second. A fault lasted 20 s. The figures are the probe's
median and p99 in ms, from 5 s (log) or 10 s (storage) into the fault, in one run each. In calm they were 11 to 15, and 19 to 32.

| Fault | 4e737f9 | 6d03341 | Named after |
| --- | --: | --: | --: |
| 300 ms on the log leader's machine | 615, 905 | 14, 27 | 2.5 s |
| The log leader stopped for 650 ms of each 700 | 343, 677 | 12, 23 | 2.2 s |
| The log leader's syncs take 450 ms | 15, 28 | 14, 26 | 1.8 s |
| 300 ms on a storage machine | 322, 344 | 13, 27 | 2.8 s |
| 10% loss on a storage machine | 16, 839 | 13, 22 | 3.7 s |
| A storage node stopped for 650 ms of each 700 | 334, 667 | 14, 28 | 3.7 s |
| 300 ms on a machine with the log leader, a storage node and the active controller | Not run | 12, 23 | 3.0 s |
| The active controller's whole machine stopped for 650 ms of each 700 | Not run | 13, 26 | 3.5 s |

No write was refused in either release at this light load, and no read of all regions took over 1 s after the change. The slow disk
did no harm in 0.4.0 either, since two followers make a quorum. It does at a load that fills the leader's tail.

At 6d2e422, five minutes of flat-out writing from a cold start set no node aside. Two fifths of it went to one region, beside 100 site
queries a second and three clients that counted every series, at 3.6 s a query.

## What is the evidence?

At first only the last option was built.

| Option | Why not, or why |
| --- | --- |
| The waits of real writes | They are free, and are what matters. But a hot region, a move or a slow topic looks the same as a slow node. A lone log leader has no peer. And the evidence ends with the cure, so only a relapse could show that a node is still slow |
| The lateness of heartbeats | Also free. But four a second are too few for 10% loss, and the judge would be the controller, which may be the slow one |
| Ping every node all the time | 24,000 more messages a second at 1,000 nodes, for four samples a second at each of three gateways |
| TCP's count of retransmissions | Sharp for loss, blind to the other three faults, and unknown to the simulator. It was [added later](#loss-on-a-busy-connection) |
| **Waits raise a suspicion, and pings decide** | Chosen. Followers and empty nodes answer pings as leaders do. Log nodes are few, so they are always pinged, which saves a second of their five |

In calm, each gateway sends one report a second, and three of them ping each log node ten times a second (five at first). `SlowNodesTest` counts under
ten messages a second for 200 storage nodes, a number that does not depend on how many there are.

**One ping at a time.** With pings on a clock, one long pause makes many of them late. With the next one sent only after an answer, a pause
of any length makes one. So "three late answers" needs no rule about pauses. It also makes loss show on a quiet connection: a lost answer has no
packet behind it to prompt a quick resend, and costs the full 200 ms.

**Busy is not slow.** A node that is late through a hot region, heavy queries or a cold JVM would pass the trouble on with its regions. Each
answer carries the time that the node's loop has spent running, waiting for a core, or stopped by the collector, and that is not held against it.
A stopped process does none of the three. The price is that a machine starved of CPU is not set aside.

**The gateway's own faults.** Its pauses are taken off its clock. Its delay or loss makes the witnesses late too, and it then abstains.

## Acting without the slow node

Regions fail over as a sick node's do. Raft's hand-over was no use for topics: the leader stops taking entries until the
heir has them all, and gives up after 0.5 s, which is less than one slow round trip. So the controller tells a follower to stand,
as if invited. In the simulator the new leader is elected 2 ms later. Verdicts follow the gateways' messages and not the controller's timer,
which runs seven times too slowly when the controller itself stutters.

## What was wrong at first

- **A slow network everywhere set a third of the nodes aside.** That took real processes, with ten storage nodes on each machine and
  gateways on two of them. Such a gateway's witnesses were mostly its own neighbours, which answered at once, while the gateway that
  could tell abstained. In the simulator every node had a machine of its own. Witnesses now count once for each machine, and the
  gateway's own not at all (6d2e422). Delay and loss on all machines then set no node aside.
- **Loss showed late on the last of ten nodes:** the first was named after 3.8 s and the last after 7.5 s, and writes wait for the last.
  Meanwhile regions went to neighbours that were about to be named. Now the rest follow once half are slow. In two more runs
  the last was named after 6.0 and 6.9 s, so the gain is small, but it no longer rests on the unluckiest node.
- **When all disks recovered at once, the last one was named.** Its figure was weighted by time and its peers' by samples.
- **A node that had recovered held the only place aside,** of three log nodes, for up to 15 minutes. It now makes way.
- **The P8 checker first failed on waits that no slow node caused.** The simulator's 16 KiB tail drops appends whenever a few large ones
  meet, and they are sent again up to half a second later. The slow scenarios run with a tail of 1 MiB, and the checker's limit stayed.

## Loss on a busy connection

The fault suite's `lossy-log` failed now and then: a leader that lost 10% of its packets was not set aside in 10 s. We printed every ping. An
idle log node answered 9 to 14% of them late, as designed. **The leader answered 1.5 to 6% late,** since its receipts share the connection,
and the next receipt has a lost answer sent again within milliseconds. That is 0.5 to 1.4 late answers a second, where the rule needs about six in 5 s at both gateways at once.
The simulator could not show it: its losses always took 200 ms.

| Option | Why not, or why |
| --- | --- |
| Fewer late answers, or the sum over gateways | On a crowded machine healthy nodes had up to two in 10 s, and the leader as few as five |
| A connection for pings alone | It restores the 10%, but changes the handshake, and 0.4.0 would send its own traffic on it |
| **The kernel's counts for the connection** | Chosen (9dd2d891). One system call gives packets sent, sent again, and found to have arrived twice. It sees every loss, mended or not |

A share is compared, not a count, so a hot node with ordinary congestion stays. The witnesses must have lost next to nothing over the same seconds.

That left storage nodes slow to be found. They are pinged only once their mean wait stands out, which such loss hardly brings about. And we first measured the share from the
oldest loss remembered, so one stray loss diluted it for seconds ("85 of the last 2,830"). Now a storage node says when it loses packets, and loss is judged by the second
(e0e3968b). The two went in together.

Seconds until the node is set aside and leads nothing, with eleven nodes and their load on four cores of a shared machine, some runs beside a build:

| Build | `lossy-log` | `lossy-storage` |
| --- | --- | --- |
| 04b67c2c | 6.5, 6.7, 7.2, 7.4, 9.2, and one over 10 | Not run |
| The same, printing each ping | 5.4, 8.6, and three over 10 | Not run |
| With the kernel's counts, and ten pings a second | 2.6 to 4.0 in four runs | 4.2, 5.8, 8.0, 9.5 |
| And the storage node's word | 2.6 to 4.4 in 20 runs | 3.1 to 4.5 in eight runs |

## A slow third among the witnesses

In seed 91094956, four of twelve nodes were slow, and all four were among the seven witnesses, as they are one time in fourteen. The median witness was late, so the only gateway
doubted itself. The nodes that it could not judge were then excused for 30 s as if it had cleared them, and its memory of the noise asked for more late
answers than a 600 ms round trip allows. Now three prompt machines clear a gateway, an examination that decides nothing excuses nobody, and witnesses are spread
over zones (9dd2d891). The first alone decides `aSlowThirdIsFoundThoughItHasMostOfTheWitnesses`.

## A log node's own work is not its disk

In [the runs at full size](faults-at-full-size.md), log nodes were set aside twelve times with no fault, for "writes of 50 to 220 ms". A write was timed on the loop, from handing
it to the writing thread until its callback ran. So a busy loop, a collection and a wait for a core all counted as the disk, although pings forgive the same three.
`DiskTimeTest` shows that with a disk of 2 ms. On real processes (16 nodes on four cores, three minutes with a cold start, a drain and three more JVMs starting), 243 writes took over 40 ms
by that clock, for 13.8 s in all. Only 3.1 s of it was on the writing thread, and only 1.9 s the disk's. Two writes stayed over 40 ms.

A write is now timed on its own thread, less that thread's running, its wait for a core and collections (4a6c5f17). Those take system calls to read, so they are read only
for 5 s after a slow write. A node that rebuilds a replica writes and syncs files back to back, and gives no figure meanwhile. Regrouping still counts: it syncs every 2 MiB, and its
peers do as much. So does time that a virtual machine's host takes, which the guest cannot assign to a thread. We do not know how many of the twelve were that.

## Recovery must not feed itself

After a lost zone, with about twelve JVMs on two cores, 4 of the 24 survivors were set aside while they replayed, and 546 more regions moved. The balancer began too.
Both now wait until the dead nodes' regions are replayed, or for 30 s (54fab274). The price was that a truly slow heir was found that much later.

### What a lack of CPU cannot explain

We printed every ping of one gateway to nine storage nodes and three log nodes on two or three cores, killed three storage nodes, and later stopped a survivor for 640 ms of each 700. One run each, in ms:

| Load | Answers before the stops | Slowest | Of them late, though work is forgiven | TCP's highest round trip, stops included |
| --- | --: | --: | --: | --: |
| 120,000 points/s, `--small` | 7,897 | 241 | 0 | 34 |
| 450,000 points/s offered | 4,378 | 349 | 22 | 29 |
| 250,000 points/s offered. From the kills on, all storage nodes share one core with four busy loops | 14,145 | 681 | 33 | 35 |

None of these runs had a healthy node accused, so they are milder than the one above.

| Option | Why not, or why |
| --- | --- |
| Excuse no late answer that work does not explain | That is the rule that set the four aside |
| Count only long stops | Starved, healthy nodes had stalls of up to 383 ms that no work explained, and the stopped one's were as short as 271. A line between them would be a guess |
| The quickest ping of the last seconds | A node that works without a break has no quick one either |
| **TCP's round trip and its losses** | Chosen. The kernel acknowledges packets even for a stopped process, and stayed at a third of the 100 ms that make an answer late |

So a replay now excuses only stops and disks. We had assumed that delay shows in pings whatever the loop does. It did not: a loop that never rests explained any round trip, replay or not.
TCP's now counts as lateness by itself. Three cases of `SlowNodesTest` failed before. Its older case for the excuse had used network delay to stand for a lack of CPU, and now delays only the answers.

Delay was tested in the simulated network alone. Nor have we measured a replay that fills a real link: it would take 100 ms of queue, or 3% loss for 3 s, on that machine and not on the witnesses'.

Not covered: a link that is slow only between a storage node and the log, and a storage node's slow cache disk.

## A healthy hour

The target was that an hour of healthy load, with a hot site and heavy queries, sets no node aside. `tools/bench/healthy-hour` ran once, at 2d80cc7, so
before a replaying machine could be set aside for its network; no node died in it.

    taskset -c 0-3 tools/bench/healthy-hour

Six storage nodes, four log nodes, three gateways and their clients shared four cores for 61 minutes, and kept them 90% busy. There were
250,000 samples/s of uneven remote write, a move a second, a hot site with a quarter of its node's bytes, and fleet-wide queries over 1M series back to back.

**No node was [set aside](../docs/controller.md#slow-nodes)**, no write was refused and no query failed. Samples of 275M of the 981M points read back right.
The p99 wait was 153 ms over the whole run, and 56 ms after its fifth minute. In the first 30 s, while every JVM was compiling, writes waited for up to 8.4 s.
This is one run, at commit 2d80cc7, whose timestamps lagged the clock: a fifth of its queries of one site found no point, and so did little work.

| Evidence | Found |
| --- | --- |
| `/admin/nodes` and `/admin/problems`, every 2 s | No node `slow`, and no problem |
| Both controllers' logs | No line about a slow node |
| Moves | 3,659 asked for and 765 by the balancer; none for slowness or failure |
| The hot region's share of its node's bytes, every 20 s | 20 to 26%. The balancer did not split it |
| Fleet-wide queries | 13,888, at a median of 0.2 s and at most 12.5 s |
| Files | 10,517 flushed and 964 compacted |

We aimed at half of the four cores, and the queries took most of the rest. A build and a second small cluster also ran on them, at a lower priority, in minutes 1 to 4.

**The cold start was the hard part.** Fifteen new JVMs met the full load at once. A gateway was silent for long enough to count as down, once, and every wait over
1.1 s fell in the first 30 s. Two moves failed, the first because its gateway had been paused. No wait after the fifth minute was over 0.2 s.

A fifth of the site queries found nothing. That fits a flaw of the generator: 2% of its requests are resends and corrections, so its timestamps fall
behind the clock by as much, and leave those queries' window of a minute after 48 minutes. We did not record when the empty answers came. In a separate run the newest
timestamp was 0.9, 1.3, 2.2 and 3.0 s old after 30, 60, 90 and 120 s, which is that rate.

All nodes shared one machine and its disk, so this says nothing of a real network's noise, and only two of the four log nodes led topics.

## The rules in 0.7.0

While there are writes, up to three gateways ping every log node ten times a second. A storage node is pinged once its wait is
a quarter, and 15 ms, over the median, or it has lost 3% of a second's packets. Suspects and seven witnesses get 50 pings a second, so gateways must be able to
reach log nodes.

| Rule | Value |
| --- | --- |
| An answer is late | After 100 ms, less what the node's work explains: all of it if it ran, waited for a core or collected garbage throughout, and an eighth if it did for half the time. Work never explains TCP's own round trip. One pause makes one late answer |
| A network or process is slow | With three late answers in 5 s, for 1.2 s in all. It takes more if the witnesses have been late |
| A network loses packets | When TCP has lost some in each of the last 3 s, and 3% in the last two, in either direction, while the witnesses lost under 1%. Only Linux counts them |
| A log disk is slow | When for 1.7 of 2.5 s its writes take over 40 ms, and four times as long as on other log nodes. The node's own work and collections do not count, and nor does any write while it rebuilds a replica |
| A log leader is slow | Also when for 4 s the median wait of its topics is three times that of other leaders, and 150 ms more. It takes three topics with all replicas in sync |
| It takes | Most of those gateways. One whose witnesses are late too, unless three machines' are not, does not count, nor one on the node's machine if there are others |
| A machine is slow | When half of its storage nodes are, and three or more |
| A machine that replays a dead node's regions | Is excused for up to 30 s, unless TCP shows that loss, or a round trip of over 100 ms. Balancing waits too |
| While most nodes are starved of CPU | Every node is excused in the same way, for as long as that lasts |
| Set aside at once | A third of the storage nodes, and a third of the log nodes |
| A node returns | Once it has kept up for 15 s, doubled at each relapse up to 15 minutes. It returns sooner if a slower node needs its place |

| The link | Then |
| --- | --- |
| A gateway misses up to a third of the storage nodes, three rounds running | Those are set aside, if the roll call leaves them up |
| A gateway misses more, or nodes whose regions cannot go elsewhere, for five rounds | Nothing moves. The gateway is `sick`. It still serves what it can, but is not ready as long as another gateway is well |
| A storage node's link to a log node that leads a topic, or to most log nodes, is bad, and most other storage nodes' are sound | The storage node is set aside |
| The same, but more of the storage node's other links are sound than of the log node's, or the storage node's regions cannot go | The log node is set aside, and no region moves |
| Both ends' other links are bad too | Nothing moves |

A storage node measures its links when a topic's leader has not answered it for about 1 s, or its wait or its lost packets stand out. It and three others then
ping every log node about 50 times a second. A link is bad when in three rounds it carries no answer, loses 4% of its packets in either direction, or takes TCP over 100 ms
for a round trip.

Other single links need no verdict. If two controllers are cut from each other, the standby takes over once. The deposed one shows as `down`, and stands by
for as long as all the other nodes that it hears say that they hear the active one, and that it can use the store. If the active one then dies, the takeover takes about 5 s.

A storage node that is cut from the active controller is down. A gateway that is cut from a log node gets its acknowledgements from the storage nodes, later.
