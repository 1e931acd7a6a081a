# The tail of long reads, and the fixed cost of a scan

## The problem

A board of the fleet had a p99 of 9 to 13 s on 150 nodes, and of 31 s on the national day. Scripts showed three causes, each by itself: rules took 15 of 16 turns in the long lane, a silent GET was repeated only after 12 s, and [a moved region was cold](results-that-outlive-a-move.md).
Nothing told an operator which one had struck.

Each figure below is from one run on four cores of a busy machine, unless it says otherwise. **None is from 150 nodes.**

## Turns in the long lane

A board of four panels over 1.5M series, beside four rules of the fleet that run back to back:

| Panels' share of the turns | The board alone, s | Beside the rules | A rule |
| --- | --: | --: | --: |
| 1 in 16 | 1.19 | 16.9 | 1.12 |
| 1 in 4 | 0.97 | 4.09 | 1.25 |
| **1 in 3** | 1.10 | 3.25 | 1.44 |

A board may take twice as long as a rule, and has four panels. So it gets the largest share that still leaves rules most turns. Admission stays at 1 in 16, so under overload rules begin first.

Beside a busy thread on every core the board still takes three to four times as long. That is what nice 10 is for. When two slices of the day shared the four cores, a scan of 25 points spent 224 ms in one slice, and boards of the fleet took 4 s.
So **on a full machine no scheduling among scans meets the aims.** Only a cheaper day does.

## Panels held the places of rules

On the national day, one node that lost half of its cores to its host kept a zone's rules waiting for 25 s. Their logs said: 4,000 points, and all the time in admission.
A node admits a few short scans at once, and rules get 15 of 16 admissions. But they also get most turns on the threads, so they leave soon, and panels came to hold every place.
Rules then ran one at a time, in the extra place for a scan that outranks all others. And each of their slices waited behind four glances of panels.

Now a scan competes for a place only with its own rank and higher ones, and in a lane rank counts for more than size (62bd358e). Panels keep one turn in 16. Up to four times as many scans can be admitted, one set for each rank, but long ones still wait for memory.

A node with a machine of its own also runs long scans on two thirds of its cores, which is four of five in place of two. Borrowing [idle cores](#idle-cores-for-history) would not have served: those machines' loops waited for a core 8% of the time even with a third of the machine idle.
[An earlier trial](long-scans.md#how-many-cores) with every core slowed small reads, and the cost of two thirds was not measured.

`ScanQueueTest` and `SliceSchedulerTest` hold the order. **The gain has no clean figure.** In the next national run the hosts took 16 cores, and wide reads still had a p99 of 28 s.

| Not built | Why not |
| --- | --- |
| Refusing sites' panels while rules of many regions are refused | Any program that sends instant queries counts as a rule, so one sender could then stop every dashboard |
| Telling the gateway of a move while its scan is still queued | The retry would run beside the wait and not after it, which saves only the retry's own time |

## A region that moves while its scan is queued

On the national day, 72% of the fleet's reads ended with a region that had moved. A queued scan holds no snapshot, so it learns of the move only at its turn, and the retry then joined the new leader's queue at the back. One such rule waited 32 s there.
A sender's retries now take turns with its other scans. With 300 reads queued on a simulated node and one move, a third of them had ended after 0.44 s in place of 1.11, and all after 1.42 s either way.

Ordering the queue by each read's age would be exact, but needs a new field and clocks that agree.

## A silent GET

It is now repeated after a second. With one such GET after a move, a panel took 1.1 s in place of 12.2.

A store that is slow for everyone would get twice the load, so a process may repeat 16 reads at once, and one in ten in the long run. The repeat after 12 s stays, and needs no budget: in an outage of a few seconds the early one goes into the same hole.

## Who gives way to refused writes

Since [the collapse](collapse.md), a gateway that refuses live writes also refuses 15 in 16 long panels, if CPU is short. Reading that rule again, it fired in three cases where it frees nothing.

| Case | Why it fired |
| --- | --- |
| One sender floods one gateway | That gateway's own late timer counted as a lack of CPU |
| One node is slow | So did an eighth of the slowest node's delay |
| A zone is lost | A scan that waits for the store counted as long, so even a site's cold panel was refused |

Now the read must be long by its work, and most of its own nodes must report a delay. That needs no memory of when a window was last delayed, which went. `AdmissionTest` holds the new rule to the three cases. The collapse itself was not run again.

## Where the time went

A scan is in one phase at a time, so its phases add up. A node logs those of slow scans, and `stats` gives users the sums. A list of events with their times was tried first: it was cut off at 600 characters, and could not be added up across nodes.

## Fixed costs

A profile of the full day had 2.1 of the storage nodes' 13.8 cores in what a scan costs apart from opening regions and reading series. Half was on the loop. The machine was saturated, so long scans were open for many seconds.

| In that profile | Cores | Change |
| --- | --: | --- |
| Ending a slice and starting the next, without the switch of threads | 0.2 | A slice goes on for 32 ms if none wants its place, and a long one has 16 ms in place of 4 |
| The timer that probes the loop every 20 ms | 0.09 | It does not run for scans that have left their gateway's window |
| Answering gateways that ask after a scan | 0.07 | The question has only the scan's id |
| Reminding other leaders of files in use | 0.06 | Not for a region that this node leads |
| The cache's plan for each region, and its keys | 0.12 | Regions that lack the same steps share a plan, and plain panels are not compared |
| A summary's hashes, through a stream | 0.03 | A loop |

**The aim of half is missed.** Two calm slices of the day ran side by side, and these costs were 103 and 99 millicores, which is within the noise. Most of what went arises only while scans queue, which they do not on a calm slice. The changes were not timed apart.

What is left is flat. The largest part is the switch between threads, at a sixth of the scan threads' fixed cost, and decoding the task is a tenth. The rest runs a few times a second on each node, in code that is not yet optimized and with cold caches.
There a lambda that captures a value, or a record's `equals`, takes microseconds: all such calls were 0.5 of the 13.8 cores. Fewer and larger nodes, or fewer scans, would gain more than further trimming.

The probe's first form stopped counting empty scans while a long one was open. In the simulator's storm of reads 6 of 258 runs then failed, against none before.

## Idle cores for history

[Giving long scans every core](long-scans.md#how-many-cores) had made a year a quarter quicker, and small reads slower. Now a scan of over four hours doubles its threads, but only while the loop waits for a core under 4% of the time, and no short scan's thread waits a millisecond.
Either wait ends the loan for half a second. That needs no count of cores, and sees other processes. Rules of the fleet borrow nothing, since on 150 nodes they all start at once.

`tools/bench/history` with 1,500 meters and 13 months, on four cores. Figures are the median milliseconds of the fleet's year by zone, asked for the first time.

| | Now | Before | VictoriaMetrics 1.79.5 |
| --- | --- | --- | --- |
| The cores were mostly idle. One run each, some minutes apart | 115, on 3.2 cores | Not run | 421, on 3.4 |
| Other work filled them. Five runs in turn | 258, 268, 294, 299, 318 | 292, 293, 252, 285, 317 | 608, 510, 438, 454, 565 |

So the aim of a third of the peer's time looks met on idle cores, but **that was not shown side by side.** On full cores nothing is gained, as intended. What borrowing costs writes on a half-busy machine was not measured.
