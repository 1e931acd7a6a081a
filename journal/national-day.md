# The national day on separate machines

## The question

A national grid's day is 160M series, 10M points/s and 880 reads/s. Tidewire's day, with a fifth of the series and half the points, takes 9.5 cores and 28 GiB on twelve storage nodes,
and its generator two cores more. The national one does not fit on one machine of 32 cores with room for a zone's loss. A slice shows what a storage node costs, but not these:

1. What is the first limit when all of it runs: a gateway's loop, the log's network, the object store, or reads of the whole fleet?
2. How long do writes and rules wait when a machine or a zone is lost, and each heir has a large node's backlog to replay?

## Driving it from several machines

One generator checks an answer against what it has itself sent. With several, none knows the whole fleet.

| Option | Verdict |
| --- | --- |
| A whole small day from each generator | A read of "the fleet" would cover a quarter of it, which hides the dearest reads |
| One kind of sender on each | The same for substations, and the three are unequal |
| Generators tell each other of every batch | Exact, but it needs a protocol, and clocks that agree within a millisecond |
| **Each has a `grid` label of its own, and reads of the fleet match all and group by it** | Chosen. The store does the whole work, and each generator checks its own groups |

The cluster's CPU time and memory come from `tools/bench/machine-meter` on each machine, which also times echoes between them. Scraping `/metrics` would have cost the nodes CPU, and lost them during a partition.

## A slice

A twelfth of the day ran on one storage node with 160 regions and a write buffer of 2 GiB, on six quiet cores (2b7183d9, seconds 120 to 180, one run).
The node took 2.2 cores, the gateway 0.4 and the log 0.4, in 5.2 GiB. So the whole needs about 26 cores of storage nodes and 10 for the rest, and memory is no limit.
Two zones must hold that, so we took nine storage machines of 8 cores. The slice already showed the bottleneck: 1.95 of the node's 2.4 profiled cores were long scans.

## The first run

b0a46c85 ran for 16 minutes on 31 virtual machines with 139 cores: nine storage nodes with `--write-buffer 4GiB`, nine log nodes, six gateways, three of MinIO with no parity, and four generators.
It had 2,400 regions and 12 topics. Every region flushed about seven times, which is too few for a merge. The machines' hosts took 8.5 cores, and an echo between machines took 2.4 ms, or 16 at the p99.

| Seconds 180 to 300 | Aim | Measured |
| --- | --- | --- |
| Points per CPU-second | 0.5M | 0.20M, at 10.0M points/s |
| Cores | 20 | 49.7: scans 35.2, storage loops 4.3, gateways 5.4, the log 2.6 |
| Resident | 160 GB | 110 GiB, most of it heaps that are taken at the start |
| A write's p99, the median of 5 s periods | 100 ms | 144 to 178 ms |
| A site's rule; another rule | 0.1; 1 s | 0.10; 3.7 s |
| A board of the fleet | 2 s | None of 312 was answered whole in the whole measured time |

All of 838,000 answers, and a sample of 238M points, were right.

**The bottleneck is reads of the whole fleet.** Four times the readers of five times the series is 21 times Tidewire's work: about 18M series a second, at 1.3 to 2 µs each.
Every place for a long scan was taken, with 260 queued on a node, and a busy site's panel waited 35 s behind them. Scans allocated 1.8 GB/s on a node, which collected 16 times a second.
Without scans the cluster took 14.5 cores, which is 0.69M points per CPU-second. To fit the aim, a series must cost under 0.3 µs.

The faults came 30 to 55 s apart, one try each. A write's wait includes its resends. No write was refused. Reads were overloaded before the first fault, so only a site's rules say anything.

| Fault | Longest write: killed, silent, no power | A site's rule, the worst p99 of 5 s |
| --- | --- | --- |
| A storage machine | 0.7, 1.5, 0.9 s | 4.7, 5.1, 3.1 s |
| A log leader's machine | 0.5, 1.0, 1.0 s | 1.5¹, 0.5, 0.2 s |
| A gateway's and controller's machine² | 0.6, 1.5, 0.9 s | 0.1, 0.8, 0.1 s |
| A zone, for 70 s | 2.8 s for lines, 3.0 for gzip, **11.4 for remote write** | **20 s**, and 44 were refused |

¹ It was 2.1 s just before the fault.

² The silent one and the one without power had the active controller.

**After the zone's loss, some regions could not be read for over 45 s.** All were claimed within 2 s. Each heir then had 133 regions of about 22,000 entries to replay, some 4 s of work.
But the slowest heir's loop stayed 80% busy for a minute. Writes waited 0.3 s on it, which is as long as the connections of remote write allow, so that sender did not catch up until the zone was back.

The generator had two faults of its own, which spoil the minute after the zone's return. A call to a lost gateway held the mover's lock, and 500 moves then went at once. A read that had timed out was sent to every other gateway.

## Each write woke every waiting read

A read waits at its region until the replay reaches it. Every commit ran all the region's waiters, though a commit behind a replay applies nothing. A read by zone or device waits at every region that is replaying, for 3 s at a time.
By arithmetic, 133 regions with 250 commits a second and 300 waiting reads make 10M checks a second, on the thread that replays. Now only an entry that is applied wakes them.

**Wrong guesses.** That pages of 8 MiB stalled the loop: a storage node asks for 256 KiB. That the gateway's loop would be the first limit: it was a third busy.
That a silent log leader costs 2.8 s: it cost 1.0. The old figure came just after another log node's restart.

## The second run

The first left three questions, and one machine answers none of them. A slice with three storage nodes lost a zone in 1.4 s even before the fix, since its replay was too short for reads to pile up.

1. Do the rewritten scans remove the bottleneck, and what is the next?
2. Does a zone's loss now meet the aims, with 80 regions on a node as the sizing page advises?
3. What do merges cost? That takes over 20 minutes.

e61282c2 ran for 30 minutes on as many cores, with twelve storage nodes, six log nodes and 960 regions.
The code and the layout both differ from the first run, so no single change has a gain of its own here.

**It kept up with the writes, and missed the aims for cost and for reads.** All of 1.5M answers, and a sample of 446M points, were right.

| | Aim | Minutes 5 to 7 | Minutes 25 to 30, with merges and no moves |
| --- | --: | --: | --: |
| M points per CPU-second | 0.5 | 0.24 | 0.28 |
| Cores; those of long scans | 20 | 42; 26 | 36; 24 |
| GiB resident | 149 | 110 | 111 |
| A write's p99, in ms | 100 | 152 to 167 | 76 to 83 |
| A site's rule; another rule | 100; 1,000 | 104; 2,053 | 31; 1,322 |
| A panel | 1,000 | 5,292 | 2,769 |
| An echo between the machines | | 16 | 8 |

A p99 here is the median over periods of 5 s, for the worst generator. The machines reach each other through tunnels, and their speeds differ by up to a factor of two.

Each fault was tried once, between minutes 8 and 16. No write was refused. Senders resend, and leave a gateway that fails its health check.

| The longest write, in s | Killed | Silent | Without power |
| --- | --: | --: | --: |
| A storage machine | 0.4 | 1.8 | 1.8 |
| A log machine | 0.6 | 1.0 | 1.0 |
| A gateway's and controller's machine | 0.5 | 1.7 | 0.9 |
| A zone, for 70 s | | 2.3 | |

From the first fault until the moves were stopped in minute 20, MinIO could not serve the files of all the regions that had moved. Rules waited for up to 58 s, and 21,569 failed.

**Scans are still the bottleneck.** Only one read failed before the faults. But long scans took 11 cores in the first minute, 19 in the third and 26 from the sixth, once a rule's five minutes lay in about three files and a buffer.
Of those, finding series in files took 5 cores, walking buffers 4, and sorting keys 1.3. Reading keys to group by them took 6. Some of that is the generator's doing, since it groups every sum by `grid`.
Without long scans the cluster would do 0.61M points per CPU-second. Of the fleet's boards in the whole run, about half were answered, in 13 s at the median.

**A zone's loss now holds writes for 2.3 s,** and they were normal after 17 s. The heir that we looked at had its loop 68% busy in the ten seconds of its replay, and half busy after.
On a slice with three storage nodes and 800 regions, the fix of the waiting reads alone showed little in one pair of runs: other rules' p99 was 3.3 s before and 2.6 after, and a site's 1.8 and 2.1.

**The next limit is the object store.** Ten moves a second among 960 regions move each one every 96 s, and its new leader has none of its files.

| Time | GETs a second | Mean time of one |
| --- | --: | --: |
| Minute 7, before any fault | about 500 | 55 ms |
| Minute 17, after the zone's return | about 1,000 | 706 ms |
| Minute 29, with no moves | 13 | 17 ms |

The first failover took the three MinIO machines to their limit, and they stayed there. Up to 2,300 scans were open on a node, and storage cores stood idle. We stopped the moves in minute 20, by taking the admin right from the generators' token.
A minute later no rule failed any more. So **this run cannot say whether rules meet their 5 s through a fault** on a store that keeps up.

It showed one fault of ours: a rule took equal turns with every panel for its fetches. They now go by rank (514aa636), which only a unit test has tried.
Two more things to try are to have a move's target fetch the newest files whole before it claims, and to move regions as seldom as Tidewire's day does, which is each one every 20 minutes.

**Merges are cheap:** background threads took 0.7 cores, and flushes 0.8.

**Seen and left.** Just before minute 20, with no fault injected, one storage machine answered late and was set aside. Writes waited for up to 2.4 s.
A standby that is cut off with its zone still takes over as the zone returns, at no cost that we could see.

## The third run

[A move now costs the store a tenth of the requests](moves-and-the-store.md), but as many bytes. One machine cannot answer these, since its store is a loopback away and it holds a fiftieth of the day:

1. Was the store's limit one of requests or of bytes? If of bytes, whole files make it worse once regions have a quarter of an hour behind them.
2. Do rules get their files in time when a zone's 320 regions all start cold?
3. How much of the writes' p99 is the moves' doing? On one quiet machine it is 5 ms.

All three need the whole load, so 31498853 ran on the second run's layout for 15 minutes. It still had that run's scans.

**The store's limit was one of requests.** The whole run made 71,000 GETs for 10,300 changes of leader, or 7 for each, against 70 in the second run. No rule failed, and no write was refused.
All of 830,000 answers, and a sample of 230M points, were right.

| Fault | Longest write | Longest rule |
| --- | --: | --: |
| A storage machine falls silent | 1.2 s | 2.5 s |
| A zone is lost, with the active controller | 1.7 s | **21 s** |
| A log machine is killed 40 s into that loss | 2.5 s | 4.2 s |

After the zone's loss the store was at its limit for about 20 s, and then recovered by itself. Some storage nodes stood half idle meanwhile, so rules were waiting for files.
Nobody had asked for those until the replay ended, dashboards then asked too, and the regions had just merged files that were too large to come whole. [All three have changed since](moves-and-the-store.md#options).

**It did not answer the third question.** We meant to stop the moves for 75 s by rewriting the tokens' file, but the gateways did not read it again. Writes' p99 in that span was 95 to 109 ms, against 104 to 127 just before.
We took that for the cost of moves until we counted them. So differences of 20 ms are noise on these machines. For the last 90 s the p99 was 400 ms, while the host of one gateway took 2.3 of its 4 cores.

## A second fault while a zone is away

One machine ran a fiftieth of the day on six storage nodes, six log nodes and three gateways, each in a network namespace. Each fault was tried once, with a zone cut off.

| Second fault | A write's p99 in those 5 s |
| --- | --: |
| A storage node is killed; falls silent | 0.05; 1.5 s |
| A log node is killed; falls silent, once the topics have three members again | 0.04; 0.8 s |
| Another gateway and controller fall silent | 1.1 s |
| A log node restarts; falls silent, while its topics are pairs | 3.4; 3.6 s |
| A storage node falls silent 1 s after the zone, and a log node is killed 2 s later | 2.3 s |

The only errors came as a gateway was cut off, and in the run of the last two rows, which alone gave a report, none was a refusal. The pairs' case is close, though: a gateway refuses a write that it could not admit for 4 s.

## The fourth run

Scans now cost a third, and heirs fetch their files while they replay. Only the whole load shows whether the day meets its aims for 30 minutes, through the second run's ten faults and on its store.

257ba071 ran with the same layout, settings, reads and times of faults, and this time the moves never stopped: 17,927 were made, and 59 were declined or aborted. [The manual](../docs/benchmarks.md#on-separate-machines) has the figures for the whole run.
These are medians of the p99s of 5 s, as above.

| | Second run, minutes 5 to 7 | Fourth, the same | Fourth, minutes 25 to 30 |
| --- | --: | --: | --: |
| M points per CPU-second | 0.24 | 0.43 | 0.38 |
| Cores; those of long scans | 42; 26 | 23; 10 | 26; 10.5 |
| A write's p99, in ms | 152 to 167 | 108 to 125 | 128 to 159 |
| A site's rule; another rule | 104; 2,053 | 61; 385 | 86; 760 |
| A panel | 5,292 | 514 | 1,160 |
| An echo | 16 | 16 | 18 |

**The store kept up.** The run made 160,000 GETs against 867,000, with half as many changes of leader again: 9 for each, and 13 in the last five minutes. The store was then half busy.
Panels span an hour and the run had half of one, so a longer run would about double that, and bring this store near its limit again.

What still misses its aim:

- **The cost.** Long scans take 10.5 of 25.4 cores, and the aim allows 20 in all. The hosts took 9 more cores from the machines.
- **The writes' p99.** No run has had a span without moves under the same load, so their share of it is [known only on one machine](moves-and-the-tail.md).
- **A board of the fleet** took 2.0 s at the median and 31 s at the p99. Even with no fault, a panel took 25 s once in the last five minutes. We have not found why.
- **A rule took 8.8 s as the zone was lost, and 8.7 s as it returned.** The third run had 21 s. All six panels that failed did so after the return.
- **A write took 2.3 s and a rule 6.2 s as the killed gateway came back.** Its death had cost 0.4 and 1.0 s. Gateways spent 0.9 cores on compiling just then, and two storage machines lost 2.0 and 1.5 cores to their hosts. One try cannot tell which was the cause.

In the gateways' faults, the silent machine and the one without power had the active controller, and so had the zone.

## The fifth run

Since the fourth, the day has become [untidy](a-true-day.md), the read and write paths have been rewritten, and flushes [wait on the disk](spilled-files.md) while the store is away. One machine of 32 cores holds half of this load, on a loopback, so it cannot answer these:

1. Do log leaders that are gathered on few nodes hold up on real links?
2. What sets the waits through a fault, when each heir has a large node's backlog?
3. Do writes and rules outlast ten minutes without the store at this rate, and writes a machine that is lost in them?
4. Where does the time go, and what gives first when the load is raised?

### With default gateways it never became calm

0d135e12 first ran for four minutes with the default `--gateway-buffer`. Each gateway meets all 40M label sets, and its numbers stopped at 470 MB. So most keys went spelled: 38 bytes a point to storage nodes, where 6 were logged.
Gateways took 13 cores and storage loops 7.8, and writes' median stayed at 1 s. With 2 GiB the numbers took 1.4 GB, a point 11 bytes, gateways 7.2 cores and the loops 3.3. The two runs had other machines.

All that follows is one run of 34 minutes with that setting. [The manual](../docs/benchmarks.md#on-separate-machines) has the layout. The caches of 3 GiB were a mistake: they were full from the seventh minute.

### Where the time goes

The limit is [Tidewire's](where-the-time-goes.md#the-limit), at the same prices for this day's work. The measured cores are of seconds 210 to 360.

| Work in a second | Limit, cores | Measured |
| --- | --: | --: |
| Gateways: 4M samples, 6M points of lines, 21,800 requests, and the ticks | 1.6 | 6.6 |
| The log's three synced copies, as its journals' threads take now | 0.4 | 2.2 |
| Storage nodes' ticks, and 10M points into a buffer and a file | 0.4 | 4.8 |
| 880 reads, which scan 21 times Tidewire's series | 2.2 | 27.3 |
| The store's client, collectors and compilers | | 2.4 |
| **In all** | **4.6** | **43.3** |

That is nine times the limit. Ten of the scans' cores matched files' keys to their region's table, over and over, and 3.7 read pages from the disk's cache.

| A machine's cores, from `machine-meter` | Has | Its node computes | Tunnels and the kernel | Waits for the disk | Its host takes | Idle | Its busiest loop runs; waits for a core | MB/s in; out |
| --- | --: | --: | --: | --: | --: | --: | --- | --- |
| Gateway | 5 | 1.22 | 0.86 | 0 | 0.21 | 2.7 | 0.28; 0.07 | 58; 19 |
| Log | 2 | 0.24 | 0.37 | 0.03 | 0.06 | 1.3 | 0.22; 0.12 | 24; 20 |
| Storage | 5 | 2.82 | 0.24 | 0 | 0.15 | 1.8 | 0.35; 0.08 | 23; 14 |

So the write path mostly waits, for its tick and for the last node. Reads wait for a place among the long scans, which get half of a node's cores.

| Phase | Half | 90% | The last | Why the last were last |
| --- | --: | --: | --: | --- |
| A cut's parts are acknowledged, ms: typical | 20 | 22 | 29 | In 58% a log leader's receipt, in 37% a storage node's reply, in 5% a move |
| The slowest 1% | 33 | 52 | 95 | An echo's p99 is 20 ms, and a write crosses seven links |
| A zone's or a device's read, by nodes, ms: typical | 8 | 18 | 35 | One node's queue of scans. No node was last in over 15% |
| The slowest 1% | 173 | 947 | 3,545 | |
| A read of the fleet, s: typical | 2.5 | 4.3 | 6.8 | In 72% a region had moved, and its scan queued again from the back |
| A storage machine is killed: heirs have replayed, s | 3 | 5 | 5 | |
| One falls silent | 4 | 5 | 40 | That heir had just returned, and [owed 91 replays](#a-node-that-owes-many-replays) |
| A zone is lost: regions are claimed, s | 2.0 | 2.5 | 2.9 | Verdicts and elections took 1.0 |
| Its heirs have replayed | 20 | 33 | 33 | It had the most, 60 regions. Two of eight nodes got none |
| The store returns: nodes have uploaded their backlog, s | 96 | 102 | 108 | It was even: 0.8 to 1.0 GB on all but the restarted node |

A write spent a typical 13 ms on the tick and 21 on receipts, and under 1 on all else in its gateway. Senders saw 45 to 60 ms, and 85 to 130 at the p99.
Over the whole span the p99 was 276 to 358 ms, since one generator lost half of its cores to its host for ten seconds.

### The answers

1. **Gathered log leaders hold up.** Three of nine nodes led. Each sent about 55 MB/s, with its loop a quarter busy, and losing one held writes for 0.4 to 0.6 s.
2. **The heirs' loops set the waits.** Until it has replayed, a leader gets every key spelled, and logs 35 to 55 MB/s in place of 6. Its loop was 80% busy with that and the replay.
3. **Writes outlasted the outage,** and the loss of a storage machine in it: none was refused, and the longest took 1.7 s. Nine met a broken connection, probably one that had been idle since the zone's loss. A log disk filled by 24 MB/s. **Rules did not:** 14,383 failed in the first five minutes.
4. **Storage loops give first.** More of Tidewire's day was added on top. At 14M points/s writes' typical p99 was 0.4 s. At 18M, with 48M new series, the loops were 60 to 90% busy, gateways' numbers were full again, and writes waited 2 to 20 s. None was refused, and they were normal 20 s after the load fell.

The store was at its limit from the zone's loss on, at 400 GETs and 400 MB a second: each move fetched about the whole region again. With reads overloaded from the start, this run says little about rules through faults.
The cold start, with 160M new series at once, was 50 s behind and refused 13,500 writes. It had caught up after 120 s.
A restarted gateway has no numbers. Its loop was 75% busy for 25 s, and the two that restarted refused 1,449 writes.

### A node that owes many replays

A node that returns is light, so it is given every move, and much of the next failover. A move's target claimed after 6 s even if it was not level, and then got that region's keys spelled, which took its loop from the other replays.
One node so came to owe 91 replays, and held writes for 2 to 4 s for 20 s. In the run with default gateways another owed 60 to 86 for a minute and a half.

| Option | Verdict |
| --- | --- |
| **A target claims unfinished only while it owes no other replay** | Chosen, a2b8f4a1. The old leader serves meanwhile |
| **Leaders replay before moves and followers, the shortest first** | Chosen with it. All used to take equal turns, and so all stayed spelled until the end |
| Limit the moves to one node | Not built. Thousands of tiny regions need many at once |
| A replay weighs two regions in the choice of an heir | Built and dropped. A zone that returned then got back only 74% of its regions in `HomeZonesTest`, which asks for 85 |

We first blamed the choice of heirs for the second node. The controller's log showed that its regions had all come by moves.

### A move took a region from its files

A target waited a second for its newest files, fetched 16 MiB at most, and did not wait for a store in trouble. With ten moves a second, some region is always in that state as an outage begins, and moves went on through it. Every rule of the fleet then needed the store.
A target now fetches up to 128 MiB, since a merged file has 30 MB, and declines if the store is silent (868f6d20). If the store is only slow, it still claims after 6 s and fetches the rest afterwards.
The price is that a move now fetches a recent merged file whole. That was not measured by itself.

## The sixth run

The fifth showed three failures that need the whole load, since a slice's replays and files are too small. After their fixes:

1. Does a storage node that returns take its regions back without holding writes?
2. Do a zone's heirs replay sooner?
3. Do rules outlast an outage of the store that begins while regions move?

868f6d20 ran for 20 minutes, with six log nodes, three machines of MinIO and caches of 12 GiB. It had other work in it too. All of 960,000 answers, and a sample of 596M points, were right.
**It gives no calm figures.** The hosts took half the cores of three storage machines and of a log leader's. Those storage nodes were set aside again and again, and the cold start's backlog lasted for eight minutes.

| | Fifth run | Sixth |
| --- | --- | --- |
| A storage node returns empty: the most replays that it owed; the longest write | 91; 4.0 s | 2; 0.7 s |
| A zone is lost: heirs have replayed after | 12 to 33 s | 9 to over 45 s |
| Its longest write, by remote write | 8.0 s | 8.4 s |
| Rules that were not answered without the store | 14,383 in 5 minutes | 70 in 6.5, all with 503 |
| Writes that a restarted gateway refused | 27; 1,422 | 0 |

So the first and third fixes hold, though the fifth run's node also met a failover as it returned. **The order of replays did not shorten a zone's,** and one node of eight again got no region, and another few. We guess that they counted as in trouble with the store.
Reads of the fleet still queued for 30 s, and storage nodes took 34 to 41 cores once the store was there.

### Pages were loaded on the loop

A profile of an heir showed why: 45% of a core on its loop went on replayed pages. Other threads were meant to load them, but only while under 2 MiB were on their way to the log, and a failover has 10 to 50. That condition is gone (465c8344).

Does an heir replay sooner if other threads load its pages? That needs an heir with a large node's load and idle cores beside its loop. Two slices of three storage nodes answer it, each with one heir of either build.

Each slice ran a quarter of the day on 878a3fa3, and its third node was killed twice. Figures are seconds from the kill until the heir had replayed, with its regions in brackets.

| | Slice A | Again | Slice B | Again |
| --- | --- | --- | --- | --- |
| On the loop | Over 22 (44) | Over 22 (52) | 16 (38) | 18 (41) |
| On other threads | 8 (36) | 6 (27) | 9 (40) | 9 (38) |

The new build's heirs replayed up to 70 or 84 MB/s, and the old one's 36 to 58. In slice A the old heir's host also took a core of five, so B is the fair pair. Both slices' checks passed.
Before the kills the two took 17.1 cores for 5M points/s, on older processors than the other runs.

**Rules still miss their 5 s after such a loss.** In the first 3 s an heir replays next to nothing, since claims, manifests and tables come first, and each region's pages are then read one at a time. The whole day has not been run with this change.

## The seventh run

Since the sixth, a node's [lists fit its cache](lists-that-fit.md) and heirs load pages off their loop. Neither has met the whole load, and no slice showed the faults that they mend. One machine cannot hold that load, so twelve minutes on the same layout ask:

1. What does the calm day cost now, and where does it go?
2. What do writes, rules and boards wait for when a storage machine dies, a gateway restarts and a zone is lost?

7cf5fdc7 ran for 12 minutes on 137 cores. All of 640,000 answers, and a sample of 362M points, were right.

| Seconds 210 to 415 | Fifth run | Seventh |
| --- | --: | --: |
| M points per CPU-second | 0.23 | 0.30 |
| Cores in all | 43.3 | 33.1 |
| Scans, with the threads that read the disk's cache for them | 27.3 | 17.9 |
| Gateways; the log | 6.6; 2.2 | 6.7; 2.0 |
| Storage loops and flushes | 4.8 | 4.4 |

It showed five things that no slice had:

- **Reading cached pages took 4 cores,** nearly all for [waking threads](reads-from-the-page-cache.md).
- **One node that is short of CPU stops all wide reads, while its cores idle.** From second 350 a host took half of one storage machine. That node had 2,000 scans open, and ran them on 0.6 cores. Rules waited 25 to 30 s. The same happened on most nodes while a zone was away.
- **All 960 regions merged in the same 100 s,** which took 8 cores. The log asks every region for a flush each 70 s, so they all reach eight files together.
- **Collections set much of the writes' tail.** A storage node paused for 25 ms about once a second, so some node stood still for a third of the time. A log leader paused for 20 to 30 ms every 3 s, to look for unused classes.
- **Heirs were chosen unevenly.** The starved node got 39 of a killed node's 80 regions, and replayed them for 8 s where the others took 1 to 3.

| Fault | Longest write | Heirs have replayed: half; the last |
| --- | --: | --- |
| A storage machine is killed | 0.7 s | 3; 8 s |
| A gateway restarts. It refused nothing | 0.4 s, but for senders' own waits before a resend | |
| A zone is lost | 8.8 s, by gzip | 10; 21 s |

The cold start refused 24,000 writes, and had caught up after 115 s.

### Spreading the merges

| Option | Verdict |
| --- | --- |
| One merge at a time on a node | The wave kept only 0.65 of a thread busy on each, so that changes nothing |
| Merges earn their turns by flushes | It keeps the width of eight, but needs state, and a timer for when flushes stop. Not built |
| **A region merges five to eight files, by a hash of its number** | Chosen. It has no state, and reads meet fewer files. By arithmetic a point is rewritten a tenth more often |

### What a move fetches

At second 720 a move fetched 20 MB, which was its whole region. By arithmetic it must: engineers open four new boards a second, so a region meets two or three in the 96 s that it stays, and each reads the whole hour.
Ranges would take about 30 requests for a merged file, which [cost the store more](moves-and-the-store.md#the-roofline) than its 14 MB. So this was left, and the store must carry about 15 MB/s more for each minute of the first hour.

## The eighth run

Each of those five has had a change that only the whole load can judge. Twelve minutes on the fifth run's layout ask:

1. Which settings of the collector shorten a storage node's pauses? Four groups of three nodes each have one.
2. Do reads now keep up while a zone is away, and do its heirs replay sooner?
3. Why did 70 rules fail without the store in the sixth run, and do they still?

dff85aa8 ran for 14 minutes, with default gateways and `--write-buffer 2GiB --heap 8GiB`. All of 659,000 answers, and a sample of 411M points, were right.
**It gives no calm figures.** The hosts took 14 to 18 cores, among them half of a gateway's, a generator's and a storage node's. That gateway stayed ready and refused 100 to 400 writes a second, until we killed it.
Five seconds of busy loops before the start had shown little of this. The hosts take most from machines that wake often.

| Change | Seventh run | Eighth |
| --- | --- | --- |
| Pages come from the page cache: cores of the disk's threads | 2.8 | 0.5, nearly all for writing |
| Merges are spread: their most cores in 30 s | 8 | 4.6, after the zone's loss. Otherwise 3.0 |
| No search for unused classes: a log leader's pause, p90 in ms | 16 | 9 to 11 |
| Default gateways, and smaller heaps on storage nodes: GiB resident | 177 | 139 |

### The collector

A storage node allocated 770 MB a second. Of that, 180 were pages on their way through the memory cache, which live for about a second. These are each group's three nodes in seconds 170 to 345.

| Young generation | Pause, ms: p50 | p90 | Share of the time | Cores |
| --- | --- | --- | --- | --- |
| 789 MiB, on one node of the seventh run | 25 | 40 | 2.5% | 0.06 |
| 256 MiB | 14, 15, 14 | 21, 26, 20 | 5.2 to 5.6% | 0.09 to 0.10 |
| 128 MiB, with mixed collections in 32 steps | 9, 12, 10 | 22, 27, 22 | 7.7 to 9.5% | 0.13 to 0.15 |
| 256 MiB, with promotion at the first collection | 10, 14, 11 | 20, 35, 18 | 3.6 to 5.0% | 0.06 to 0.08 |
| 256 MiB, with four threads in place of two | 10, 11, 13 | 14, 27, 22 | 3.5 to 5.1% | 0.11 to 0.15 |

We had expected pauses to shrink with the young generation. They do not, since the pages outlive any small one. So it stays large, and a large one now has both of the last two settings (e47c5f34).
Keeping only pages that are used twice would copy less still. That was not built.

### What the faults showed

- **Healthy heirs are now quick.** They replayed a killed node's regions in 3 to 4 s, and their share of a zone's in about 5.
- **An empty node inherited whole failovers.** A slow node's 76 regions all went to one that had been up for 3 s, which replayed them for 28 s. Writes got 503 and 504 meanwhile. The zone's loss then gave 116 regions to the slow node itself, a second after it was cleared. It had not finished when the zone returned.
- **Setting a slow node aside is a failover, so it needs the store.** Once it came 2 s before the outage, and 20 to 45 rules a second failed until the store was back. Once it came during the outage, and 53 regions that were being served could not be read.
- **Default gateways paused for 150 to 430 ms** each time that their heaps grew.

## The ninth run

An heir's share is now capped, a slow node keeps its regions while the store is away, and scans are cheaper again. The aims are for the whole day on separate machines, so this run takes 30 minutes and all the faults:

1. What does the calm day cost, early and late, and how long are its waits?
2. Which faults stay within their aims, and what sets the waits of the others?
3. Do writes and rules outlast ten minutes without the store?

ddec4036 ran for 33.5 minutes, of which 30 were measured, on the eighth run's layout and settings. All of 1.6M answers, and a sample of 997M points, were right, and no process crashed. [The manual](../docs/benchmarks.md#on-separate-machines) has the tables of aims and faults.
**Of the aims it met only that for memory,** and only with a heap that we chose. 14,117 moves were made. Another 5,978 failed or were declined; with the store away, four a second were done.

These things bound what the run can say:

- **The hosts took 11 to 13 cores throughout.** We replaced ten machines before the start, which gained little, since the loss wanders from machine to machine within a minute.
- **The generators were short of CPU.** They had four cores each, against five in the seventh run, and sent late by 48 to 180 ms at the p99. Senders' waits include that.
- **A loss of power dropped unsynced writes only from the gateway's and controller's directories.** Storage and log nodes lost their processes and connections, and kept their page cache. So those two faults test time, and not `fsync`.

### Time against the limit

The limit is the fifth run's, and leaves out moves and merges.

| Cores | Limit | Fifth run | Seventh | Ninth, seconds 210 to 448 | The last 150 s |
| --- | --: | --: | --: | --: | --: |
| Gateways | 1.6 | 6.6 | 6.7 | 7.1 | 6.9 |
| The log | 0.4 | 2.2 | 2.0 | 2.4 | 2.9 |
| Storage loops and flushes | 0.4 | 4.8 | 4.4 | 4.3 | 4.1 |
| Scans, with the disk's threads | 2.2 | 27.3 | 17.9 | 12.6 | 16.3 |
| Merges | | | 0 | 1.3 | 2.9 |
| The store's client, tables, collectors and compilers | | 2.4 | 2.1 | 2.0 | 2.8 |
| **In all** | **4.6** | **43.3** | **33.1** | **29.7** | **35.9** |

That is 6.5 times the limit, and twice the aim's 14.3 cores. The write path alone takes 13.8, so cheaper scans cannot reach the aim. The last span still had the outage's files to merge, and two failovers of a slow node.
Gateways were 9 to 15% cheaper on a slice, and that did not show here. The runs had different machines.

| A machine's cores, early | Has | Its node computes | Tunnels and the kernel | Waits for the disk | Its host takes | Idle | Its busiest loop runs; waits for a core | MB/s in; out |
| --- | --: | --: | --: | --: | --: | --: | --- | --- |
| Gateway | 5 | 1.20 | 0.86 | 0 | 0.58 | 2.4 | 0.34; 0.17 | 58; 19 |
| Log | 2 | 0.27 | 0.39 | 0.05 | 0.08 | 1.2 | 0.29; 0.23 | 24; 20 |
| Storage | 5 | 1.67 | 0.32 | 0.01 | 0.54 | 2.5 | 0.29; 0.12 | 28; 16 |

### Phases

| Phase | Half | 90% | The last | Why the last were last |
| --- | --: | --: | --: | --- |
| A cut's parts are acknowledged, ms: typical | 21 | 33 | 46 | In 83% a log leader's receipt. One leader was last in 52% |
| The slowest 1% | 69 | 111 | 231 | An echo's p99 was 29 ms |
| A zone's or a device's read, by nodes, ms: typical | 8 | 21 | 36 | The four nodes whose hosts took most were last in 74% |
| The slowest 1% | 68 | 149 | 618 | The seventh run had 3,101 |
| A read of the fleet, s: typical | 0.08 | 0.22 | 0.41 | The same four, in 80% |
| The slowest 1% | 0.44 | 2.1 | 8.1 | In 12% of all, a region had moved and was asked again, which added 1.6 s |
| A storage machine is killed: heirs have replayed, s | 3 | 3 | 3 | Nine heirs shared it |
| One falls silent; loses power | 5; 4 | 6; 5 | 6; 5 | The faults struck a second late, and their verdicts took 1.5 and 0.9 s |
| A zone is lost, with every log leader and the active controller | 6 | 9 | 9 | The two heirs whose hosts took most. The seventh run had 21 |
| The store returns: nodes have uploaded their backlog, s | 93 | 99 | 103 | The node whose host took half of its cores |

Inside its gateway a write took 41 ms, or 181 at the p99: a typical 13 for the tick and 24 for receipts. A storage node on a quiet host now paused for 14 to 18 ms, against 25, and for 1.1 to 1.7% of the time. The two log leaders that we looked at paused for 16 ms at most.

### The answers

1. **The calm day costs 0.34M points per CPU-second,** and 0.28M late. Waits follow the hosts: these machines cannot show whether a p99 of 100 ms is within reach. The seventh run's quietest periods had 100 to 120.
2. **Replay no longer sets the waits. The heirs' scans do.** A zone's heirs were level after 9 s. But each then had 120 regions, used about four of its five cores, and had up to 2,300 scans open until the zone returned. Rules waited for up to 38 s and none failed. 3,500 panels did.
   Writes waited 5.7 s from Prometheus, and longer from senders that wait before they resend. 17 were refused.
   A killed storage machine cost writes 0.5 s and rules 4.0. The longer figures in the manual come from the minute after. Twice in these faults, and twice late, a starved node was set aside, and each time that is another failover.
   The 7.4 s after a log leader's loss of power came 30 s later, when a host took half of one gateway. That gateway refused 583 writes, and 47 more in the outage.
3. **Writes and rules outlasted nine minutes without the store.** No rule failed, against 70 in the sixth run, and the longest took 7.8 s. Panels need older files, so 98,000 failed. The log grew to 148 GB on nine disks, and 14 GB were spilled.
   One generator, whose host took 1.6 of its 4 cores, had a sender 21 s behind. The other three had 1.5 s then.
   A storage machine was killed in the tenth minute. No write was refused, and the longest took 2.5 s. Its regions had no followers, so about 6,000 rules failed. Others waited for up to 29 s, around the store's return.
   The store's return held writes for 3.0 s, and for 6.5 s when the most starved node was taken for dead.

The cold start refused 41,000 writes, and took 185 s to settle.

### What is left

| Cost or wait | What might mend it. None was built |
| --- | --- |
| A node that is short of CPU holds every wide read | The controller sees only late pings. It could move regions away from a node whose scans queue |
| Setting a node aside is a failover, with a cold cache | Ordinary moves, while its writes are still tolerable |
| A site's rule waits 29 s on a zone's heir | Not profiled in this run |
| Rules of the fleet read all series again every 15 s | [State for each region and query](lists-that-fit.md#what-older-files-are-needed-for) |

**Wrong guesses.** That the store would saturate late in the run: it gave at most 370 MB/s over a minute. That replacing the worst machines would give a quiet run.
