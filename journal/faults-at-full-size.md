# Faults at full size

Replay, slow nodes and the tick were each rebuilt and tested on one machine or in the simulator. These are their first runs together, at
Tidewire's shape on separate machines. [A lost zone](lost-zone.md) has the later ones.

## Method

| Part | Machines | Settings other than the defaults |
| --- | --- | --- |
| 150 storage nodes | 15 of 4 cores and 16 GiB | `--heap 1100MiB --cache 1GiB`, so that ten fit |
| 14 log nodes | 14 of 2 cores | |
| 3 gateways, 3 controllers | 3 of 6 cores | |
| MinIO, with no parity | 2 of 4 cores | |
| 5 generators, outside the zones | 4 of 6 cores | `--series 30M --rate 5M --shards 5 --health-checks --trace` |

Two shards send `--shuffled --remote-write` on 2,000 connections, one `--shuffled --gzip` on 512, and two `--batch 100` on 3,000. There
are ten moves and 35 site queries a second. Once a second a probe counts one series without naming its site, which reads every region.
A real vmagent scrapes 20,000 series every 5 s. A wait counts from when a request was due, resends included, and a fault's figures are
those of the requests that fell due in it. A machine *falls silent* when all its packets are dropped.

The machines are virtual, use CUBIC, and spend their own cores on a network tunnel. Their hosts took 3 to 9 cores in all, mostly from two
or three machines at a time, and for minutes. We replaced two log machines for that.

The long run took in each fix by a rolling restart, three in all, so its log was as old as the run and its JVMs were not. The log nodes stayed at about eaa782d. With the
default write buffer, memory makes a region flush long before `--flush-age` does.

After 52 minutes, 20 sites of each kind and shard were read back: 2.3G of 15.5G points, none wrong. So were 200 of vmagent's series, with no gap or
double in 132,524 samples. The first, short run and the last minutes were not checked.

## What broke

**A zone's return stopped the cluster (384903b).** The lost zone's standby controller had claimed the next epoch while cut off, and its
claim won 0.4 s after the network came back. It had heard from six storage nodes by then, and gave them all 12,000 regions. Almost no
write succeeded in the 100 s until we ended the load. A standby keeps its own record of who is alive so that it can act at once, and here
that record was of its own isolation. Now a new controller that has lost over half of the nodes gives them five timeouts to be heard. In the
next two runs the standby won again, and the longest waits were 1.8 and 1.0 s. Cancelling the claim would not do, since it may
already be on its way.

**300 ms of delay on a log leader was never noticed (4904b74).** A node's work was taken from each ping's round trip. This leader ran 30% of
the time, in 1,900 turns a second, and we suppose that it waited for a core about as long, which left too little to count as late. Short turns
delay no ping, so work now explains the cube of its share of the round trip. The leader was then named after 2.4 s. Timing the loop's
unbroken stretches would be exact, but Netty does not say when its loop slept.

**A leader that was short of CPU fed its own overload.** With no fault injected, one leader's host took 0.75 of its two cores for
ten minutes. Its topics waited 1.5 s, against 70 ms for the others. Over six minutes the p99 was 3.1 s, with 15,952 refusals.

| Per second | Calm | With that leader | Why | Change |
| --- | --: | --: | --- | --- |
| Messages from log nodes | 13,000 | 35,000 | A batch that was 200 ms late went back to its topics' queues, and a topic rejoins only when its queue is empty. Late reads began searches for the leader | 1 s and 0.5 s. No leader is elected sooner, and a new one announces itself (06745f1) |
| Regions resent by gateways | 18 | 6,300 | A node that answers for other topics seemed to have lost the part | A topic that lags as a whole gets the longest patience (1c6a00f) |
| Bytes from gateways | 49 MB | 108 MB | Resends spell their keys out | |

Nothing named it either, since its work explained its pings. A leader whose topics all lag is now set aside (46754af). These went in together, and
the host relented before the controllers were restarted, so none has a gain of its own from these machines.
Later, a minute with a like leader (0.75 cores taken) had 180 resends a second, a p99 of 640 ms and no refusal.

**Leaders were rearranged during recovery (ea48cf3).** The plan that gathers them shifts with every replica that moves. It began 0.3 s after a
zone's elections, and made 197 hand-overs in the 90 s after its return. It now waits until no replica is moving.

**A new controller gave a lost zone's regions to a few nodes (5989a72).** It has no rates for nodes that died with its predecessor, so their
regions weighed a fiftieth of the mean, and the lightest nodes took them all. They now weigh the mean.

## A lost zone

The zone has a third of the storage nodes, a gateway, and most or all of the log's leaders. **No run met the target** of 3 s, no refusal, and a read in 10 s.

| Minute | Build | Longest wait | Refusals | Longest read | Normal after | Last claim after |
| --: | --- | --: | --: | --: | --: | --: |
| 9 | c8cb547, with 512 connections a generator | 5.8 s | 0 | 18 s | 19 s | 3.1 s |
| 19 | With the changes up to 8486136 | 8.6 s | 5,383 | 12 s | 12 s | 3.6 s |
| 30 | And 8f8d014 | 12.8 s | 9,628 | 26 s¹ | 16 s | 5 s |
| 43 | And 477e6b2. The active controller is lost too: 31 nodes get all regions, one of them 765 | 60 s | 343,668 | 42 failed | 75 s | 12 s |
| 50 | The same again, since the fix had missed the build: 33 nodes, and at most 220 | 17.7 s | 53,648 | 11 failed | 39 s | 5 s |
| 56 | The same, with 5989a72: 100 nodes, and at most 49 | 8.7 s | 6,997 | 7.5 s | 11 s | 5 s |

¹ One read, perhaps sent to the lost gateway. The next took 11.5 s.

The runs at minutes 43 and 50 were still behind when the zone returned, with waits of 22 and 4.5 s. Before the last, the load had stopped for three
minutes and begun again with new series, 85 s before the fault.

The first row hides its backlog in the generators, which had too few connections to fill a gateway. With more, at minutes 19 and 30, only the
shuffled requests were refused. Topics have leaders after 0.8 s and the nodes count as down after 1.2 s. Then:

- **Claims take 2 to 4 s,** and a shuffled write waits for the last. Storage machines were 55 to 90% busy, and the store's 65%. In the first run compilers took 10 of the 40
  cores, flushes 4.5 and loops 8.6. The optimizing compiler now gives way (588ac4e), and a node claims all its regions before it replays any (477e6b2).
- **Two gateways drain the backlog slowly.** In a profile at minute 19, one's loop never slept: 58% was ticks, most of it numbering keys, which must be
  defined again for every region that has moved or flushed. Resends took 13%, with a system call for each node and open cut. They now leave together (8f8d014).
  In calm the three loops take 0.9 to 1.2 cores, so two have little to spare.
- **The default buffer held about 2 s** of this traffic on two gateways, by arithmetic, and now holds 4 (8486136). A request that waits for 4 s is refused whatever the buffer.

The runs differ in depth, in how warm the JVMs were and in the hosts' noise, and the table shows no gain from any of these four changes (588ac4e, 477e6b2, 8f8d014 and 8486136). The next thing to try
is more gateways, or a cheaper way to send a backlog.

## The other faults

One try each, after the 36th minute. Waits are normal once the p99 of shuffled requests stays under 400 ms. [A later record](lost-zone.md#all-faults-at-tidewires-shape) has the slow log leader's rows.

| Fault | Longest wait | Refusals | Longest read | Normal after |
| --- | --: | --: | --: | --: |
| A machine's ten storage nodes are killed | 1.5 s | 0 | 2.1 s | 3 s |
| That machine falls silent | 2.0 s | 0 | 2.5 s | 3 s |
| A log leader is killed | 0.6 s | 0 | 0.4 s | 1 s |
| A log leader falls silent | 1.1 s | 0 | 1.4 s | 1 s |
| 300 ms of delay on a storage machine | 1.9 s | 0 | 2.9 s | 5 s |
| 10% packet loss on a storage machine | 1.6 s | 0 | 1.4 s | 8 s |
| A storage node is stopped for 0.65 s of each 0.7 | 0.8 s | 0 | 0.6 s | 5 s |
| A lost zone returns | 1.8, 1.0 s | 0 | 1.6, 0.7 s | 4, 2 s |
| Then a log node restarts in another zone (three runs) | 0.3 to 1.1 s | 0 | 0.8 s | 1 s |

In two calm minutes, on JVMs a few minutes old, the cluster took 12.0 and 12.6 cores. The median wait was 91 to 99 ms, and the p99 200 ms. The machines' hosts took
4 to 6 cores besides, and when they starved a log leader the p99 was 0.5 to 0.7 s.

## Seen and left

- A gateway that has just started is given its whole share at once. It is silent for over a second, and writes wait up to 4 s.
- A storage machine that starts ten JVMs is given regions while they still fill its cores. Writes waited up to 2.1 s, on and off for 30 s.
- Log nodes were set aside a dozen times with no fault injected, always for writes of 50 to 220 ms against their peers' 2 ms. Most had hosts that took a
  third of their cores, or had just rebuilt their replicas. The node's own work [counted as its disk's time](slow-nodes.md#a-log-nodes-own-work-is-not-its-disk), and no longer does. No storage node was.
- A controller restarted during the storage nodes' rolling restart, before 39bb1f7, cost 4.7 s and 1,180 refusals.
- After a zone's return, its replicas and leaders take three minutes to move back.
