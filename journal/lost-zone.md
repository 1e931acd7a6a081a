# A lost zone

After [the first runs at full size](faults-at-full-size.md#a-lost-zone), losing a zone at 5M points/s still cost 9 to 13 s and thousands of refusals.
The aim is 3 s, no refusal, and a read of every region in 10 s. If a log node in another zone then restarts, it is 5 s.

The machines and the load are those of that page. The probe now asks another gateway when its own is lost, as the senders do.

## What the time is made of

| Step | Least | Set by |
| --- | --: | --- |
| The log elects | 0.8 s | Its timeout |
| The zone's storage nodes count as down | 0.5 s | [A machine that is silent as a whole](failure-detection.md) |
| Senders leave the lost gateway | 1.25 s | Their health check, which is not ours |
| 4,000 regions are claimed | One commit | |
| Two gateways send the backlog | See below | |

1.15M rows arrive at each of the two gateways every second, and a gateway's loop sends 1.5 to 1.75M. Numbering keys is 48% of that loop, since every region that moved
starts afresh. So a stall of 2 s takes 4 to 6 s to work off, though nobody need wait for longer than the stall if the oldest go first. Anything else that the loop
does meanwhile comes out of that margin of a third.

## What we changed

| Finding | Change |
| --- | --- |
| When the log stalls, every part is overdue and nearly none is lost. Resending them all cost more than the traffic, and ended each region's numbering | The gateway asks about overdue parts, and resends only what a leader says it lacks (51bf4b8) |
| The whole backlog left as one tick, and the loop took no answers meanwhile | A tick ends at 131,072 rows, oldest first (51bf4b8) |
| Ticks fell on multiples of the period, so a loop with a backlog idled for a quarter of the time | The next one follows at once (c45290e) |
| The rows of every overdue write were copied out, to free memory that was not short | Only when it is half full (c45290e) |
| Each claim waited for its manifest: 4,000 gets, on a store that then took 200 to 400 ms a call | *Vouching*, below (51bf4b8, d63094f, 161d2f6) |
| Writes were refused with 250 of the 256 MB for waiting in use, and three quarters of the other half free | Waiting writes use what admitted ones leave (eac84f0) |
| Out of the page cache, four reads at a time served 56 MB/s | Sixteen, below the appends' priority (d4d16ce) |
| A gateway that starts under load got no compiled code while its cores were full | Gateways keep their compiler's priority (d553708) |

**Vouching.** A leader needs its manifest for writes only to know which gateway processes have been replaced, since their marks may be forgotten. A gateway reserves
each generation in the store before it uses it. So one get for each gateway, of a key that should be absent, answers that for all of a node's regions. Reads still
wait for the manifest. The first version began to load it as the claim was won, so the store was as busy as before for the nodes that had yet to claim. Only 161d2f6 held it back.

## The runs

Each is one try. The changes went in by groups, so **only the groups have a gain of their own,** and runs differ in depth and in their hosts' noise.

| Minute | Build | Longest wait | Refusals | Longest read |
| --: | --- | --: | --: | --: |
| 5 to 10 | 51bf4b8 | 4.6 s | 1,856 | 15.5 s |
| | Again | 3.3 s | 0 | 9.4 s |
| | With flushes and the first compiler reniced | 3.4 s | 0 | 8.8 s |
| | The controller too, and fewer regions in the zone | 3.6 s | 0 | about 5 s |
| 9 | 9c7969a, in a new long run | 4.1 s | 0 | 17.4 s |
| 18 | The controller too | 9.1 s | 785 | 12.3 s |
| 31 | d63094f | 6.7 s | 1,324 | 11.7 s |
| 36 | The controller too | 4.3 s | 0 | about 9 s |
| 45 | 161d2f6 on the storage nodes | **4.3 s** | **0** | **12.1 s** |

The last was normal again after 13 s. **It misses 3 s for a write, and 10 s for a read and for the return to normal.** The zone's return at minute 18 cost 3.2 s, and later ones 0.7.
The machines were lost before this run's points were read back, so it is no evidence that they were right.

What is left is mostly a lack of cores. While they replay, storage loops wait for one 50 to 80% of the time, and the gateways have their margin of a third.
More gateways would help at once. We did not measure that.

## What did not help

- **Low priority for replay's reads, by itself:** 3.03 s before and 2.93 after, on one machine.
- **Renicing flushes and the first compiler.** Linux's autogroups make nice count only within a process, and ten nodes share a machine.
- **`-XX:PerMethodTrapLimit=0`,** against recompiling when the failure paths first run. No difference that one run could show.

## A log node restarts while the zone is away

Our earlier runs restarted it after the zone's return, which costs 0.5 s. Restarted 22 s into the loss, it cost **13.7 s and 14,011 refusals**, and the zone's return
right after that 5.6 s and 198. Its topics are pairs by then, so they have no quorum until it is back or a spare has stood in.

We first blamed the check of gigabytes of files at its start, but that holds up only `/ready`. Both ways to a quorum go through readings of the members in the object store, and a reading was
one call after another: a listing, a get for each topic that had changed, a listing, and a get for each log node. That is 76 calls at a start and 17 at the least. A spare takes about four
readings in a row. Every storage node that could not find a leader also fetched all 14 log nodes' records, up to once a second. A store in a directory hides all this, and so did the simulator's, whose
calls were free.

| Option | Verdict |
| --- | --- |
| Read every minute, so that changes do not pile up (f1d73e3) | Kept, but a start still reads them all, and a zone's loss changes them all at once |
| One object for all topics' members | One call, but leaders would contend for it, and it is a new format |
| **Gets side by side, and none for a node's record that is known** (daa9f99) | Chosen. A reading is two to five calls deep |
| Twice the patience for each further spare | With the old readings, some topics in the simulator had no leader after 30 s. With the new ones this changed nothing at 2 or 3 s a call, so it was dropped |

`tools/bench/zone-then-restart` has 12,000 regions, 60 topics and 14 log nodes, a light load, and MinIO behind a delay. It ran on 12 cores of a busy machine, and the builds took turns.

| At 100 ms a call | 2d80cc7 | 89a0f27 |
| --- | --- | --- |
| Longest wait at the restart | 10.8, 10.9, 10.6 s | 2.9, 2.8, 2.8 s |
| Refusals then | 266, 277, 258 | 0 |
| Longest wait as the zone froze | 2.2, 2.6, 1.5 s | 4.4, 2.0, 1.8 s |
| Refusals as it returned | 0, 7, 8 | 0 |

A sample of 2.4M points was right in each. In the run with 4.4 s the zone had the active controller as well as the log's leaders. Two more such runs, on ten cores, waited 4.1 and 2.6 s,
and three that lost the controller's zone while most leaders were elsewhere 1.7 to 1.8 s. In the one that we sampled the cores were full for 3 s, nearly half of that with compiling, and loops waited for a core four times
as long as they ran. New leaders and a new controller run code that their JVMs have never run.

At 200 ms a call, one run of the new code waited 3.8 s. The spares stand in first: the process itself needs 4.5 s to start, 16 calls to the store included. **This was not run again at full load on separate machines.**

That drill found one more thing. A gateway that wakes from a pause [refuses what it reads for a second](late-writes.md), but said that it was ready, so senders came back at once and got up to 14 refusals.
It now waits that second out (01043a0).

## Left

- A log leader that fell silent just after another log node's restart cost 2.8 s, where an earlier run had 1.1. Its topics may still have been pairs, and so needed those slow readings. We do not know.
- A gateway that starts under the full load makes writes wait 2.3 to 3.5 s, until its code is compiled.
- Now and then one region stalls for about 450 ms after a move.

## All faults at Tidewire's shape

150 storage nodes, 14 log nodes and 3 gateways share 32 virtual machines in three zones, with MinIO, 12,000 regions, 30M series,
ten moves a second and reads running. Of 5M points/s, 2M are remote write sharded by series, 2M a site to a request, and 1M shuffled gzip.
Senders resend, and leave a gateway that fails its health check.

In calm that takes 12.7 to 13.3 cores, or 0.4M points per CPU-second. The median wait is about 85 ms, and the p99 133 to 146 ms.

Each fault is one try, after the 30th minute of a run that took in fixes up to 161d2f6 by rolling restarts. Waits are normal once the p99 of shuffled requests stays under 400 ms.
Figures in bold miss the aims: 1.5 s for a write and 3 s for a read after a death, 3 and 10 s after a zone's loss, 5 and 10 s after the restart, no refusal, and normal waits in 10 s.

| Fault | Longest wait | Refusals | Longest read of all regions | Normal after |
| --- | --: | --: | --: | --: |
| A machine's ten storage nodes are killed | 1.0 s | 0 | 0.9 s | |
| That machine falls silent | **1.7 s** | 0 | **3.5 s** | |
| A log leader is killed | 0.3 s | 0 | 0.2 s | |
| A log leader falls silent | **2.8 s** | 0 | 2.6 s | |
| 300 ms of delay on a storage machine | 1.2 s | 0 | 2.2 s | 5 s |
| 10% packet loss on a storage machine | 2.7 s | 0 | 6.3 s | 10 s |
| A storage node is stopped for 0.65 s of each 0.7 | 0.9 s | 0 | 0.7 s | 6 s |
| So is a log leader¹ | 2.6 s | 0 | 1.8 s | 3 s |
| 300 ms of delay on a log leader¹ | 1.5 s | 0 | 2.0 s | 4 s |
| A log leader's disk does 20 operations a second¹ | 0.5 s | 0 | 0.2 s | At once |
| A zone is lost, with its gateway and the log's leaders | **4.3 s** | 0 | **12.1 s** | **13 s** |
| The active controller is lost with it | **4.3 s** | 0 | 9 s | |
| The zone returns | 0.7 s | 0 | | |
| Then a log node restarts in another zone | 0.5 s | 0 | | |
| It restarts while the zone is still away² | **13.7 s** | **14,011** | 8.9 s | |

¹ From an earlier run of 52 minutes, in which a sample of 2.3G of 15.5G points read back exactly. **The later run's points were not read back.**

² The zone's return just afterwards cost 5.6 s and 198 refusals. The likely cause is since fixed, but that is measured only on one machine under a light load, with a store that takes 100 ms a call: the longest wait is 2.9, 2.8 and 2.8 s with no refusal, against 10.8, 10.9 and 10.6 s before.

```sh
STORE_MS=100 tools/bench/zone-then-restart .
```
