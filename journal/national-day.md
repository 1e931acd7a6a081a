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

## The sixth run

The fifth showed three failures that need the whole load, since a slice's replays and files are too small. After their fixes:

1. Does a storage node that returns take its regions back without holding writes?
2. Do a zone's heirs replay sooner?
3. Do rules outlast an outage of the store that begins while regions move?

### Pages were loaded on the loop

Does an heir replay sooner if other threads load its pages? That needs an heir with a large node's load and idle cores beside its loop. Two slices of three storage nodes answer it, each with one heir of either build.
