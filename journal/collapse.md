# The day that fell behind and stayed there

## The problem

On 150 nodes and one machine of 32 cores, a cold start with a few cores missing left senders 45 s behind for good. The cluster took 3.6M points/s of 5M, with about seven cores idle.

`STEAL_CORES=4 tools/bench/day bin/skerry full --cold --in-flight 2500` shows it. Three setups gave the figures below, **each from one run** unless it says otherwise.

- **The full shape,** on a machine that ran nothing else.
- **The slice:** one gateway with a third or a quarter of the day, 12,000 regions, 40 storage nodes and six log nodes, on 12 cores of a very busy machine. Trust only its large differences.
- **Models** in the simulator, which are the tests.

A temporary build counted why each write waited, and timed its stages. Beside it we read each thread's time on a core and in the queue for one.

## The causes

**1. A gateway parsed writes only to refuse them.** Its loop was the narrowest place: it ran for a quarter of the time, and waited for a core for over half. That is why cores stood idle.
Parsers stopped only for memory, so they ran seconds ahead. On the slice 150 to 400 large writes were admitted a second, and 1,000 to 2,400 were refused after parsing, and sent again.
Their parsing took two cores from the loop, and the collector copied them meanwhile. Rows that are packed early also miss the numbers that their keys get later, so the loop had to number them itself.

Parsers now stay two full ticks ahead of the loop at most, and the backlog waits unparsed (5e453815). With a core stolen, the slice caught up with its cold start after 30 s, against 85 to 90.
This is the rule of [the earlier overrun](http-batching.md#when-overrun), which had only met a full memory.

**2. Catching up spread the log's leaders.** They spread at 16 MiB/s a node, which any backlog passes. At the full shape that brought 36 hand-overs, and batches rose from 3,700 a second to over 12,000. It lasted, since the ordinary day is over half that mark.
They now spread only when a link is full or a loop half busy. Our first wait for that, 20 s, was still met by a cold start, so it is a minute, and does not run while most nodes lack CPU (f69be227).
An earlier trial on a slice had the log at 0.62 cores with two leaders, and 0.92 with six. The price is that a leader on a weak link keeps its topics for that minute, and that a new controller tries gathering again.

**3. A stall of all storage nodes failed them over to each other.** They were given up one by one, and the regions of each went to those that were as silent. On the slice a stall of 10 s made 11,752 failovers and 3,300 moves to mend them, and waits were normal after 20 s.
Failover already waited while all were *down*. It now waits while none is *heard* (678b5dd4). The same stall then made no failover, and waits were normal after 10 s.

**4. Long reads did not give way.** A long read has left its window, and 150 nodes' scans at nice 10 outweigh the threads that take writes. They took 3 to 4 cores while writes were refused.
A gateway that refuses live writes now refuses 15 in 16 of dashboards' long reads, if CPU is short (f69be227). Long scans then took about 2 cores, and the fleet's rules, which go on, are in that. The two runs differed in other ways too.
Holding all wide panels back whenever writes queue was weighed, and not built: a sender that writes flat out would then slow every board of a small cluster.

Four smaller loops were found on the way. The first three were measured only together, on the slice, in the last seconds of a stall.

| Loop | Change | Gain |
| --- | --- | --- |
| In a stall every retry was parsed and shed, since lagging nodes stop admission before memory is full | Parsers also stop when no node has room | HTTP threads and parsers took 1.2 cores, against 4.4 |
| A tick that sent nothing was followed by another at each message, and each looked at 6,000 waiting writes | Ticks stay spaced while many wait | The loop took 0.6 cores, against 0.9 |
| A loop with turns of 400 ms asked about parts whose receipts it had not read. A node that is asked answers for every part itself for 3 s | Patience grows with the loop's own lateness | In a cold start, no inquiry against 2,000 to 17,000 in 5 s |
| Beside an idle witness, a busy node's probe of the store is slow for want of a core, so it is sick, and its heirs become as busy | A slow probe does not count while most nodes lack CPU | Only a model shows it |

The last is our guess at a run in which three saturated nodes with 6,000 regions made 17,000 moves. We ran that twice on three cores, once with two of them stolen, and no storm came, even without the change.

## Suspects that were cleared

| Suspect | Evidence |
| --- | --- |
| [A log that never catches up](overloaded-log.md#on-real-processes-it-is-only-better) | In a whole cluster, admission stops while it recovers. With all six log nodes on one core, the slice was back 20 s after their stall. At the full shape topics were in batches again within 10 s. That record's clients, which never slow down, were not run again |
| Gateways' numbers of keys, whose limit shrinks with the backlog | Their memory only grew, to 265 MB, and bytes a point fell to their usual 9 |
| Resends, and tables that restart | 10 to 30 regions were resent a second, which moves explain. Restarts would have shown in the bytes a point |
| Moves, which close a region to every shuffled write | Almost no write waited for one. Nearly all waited for room in a tick |
| Retries | They are the fuel of the first cause, but a body that is refused unparsed is cheap |

## Priorities did not help

In a trace of the slice, the gateway's loop lost its core 270 times a second, mostly to threads that it had just woken, and another core was idle for two thirds of its wait.
So at the full shape, with six cores stolen and a standing backlog, we changed priorities from outside every 10 s. Each has two spans.

| | The loop runs; waits, % | M points/s |
| --- | --- | --- |
| As they are | 28, 31; 46, 47 | 5.9, 5.4 |
| Storage nodes at nice 8 | 38, 33; 41, 49 | 6.5, 5.3 |
| And gateways' other threads at nice 5, with `SCHED_BATCH` | 26, 29; 46, 42 | 5.1, 5.4 |
| Storage nodes kept off eight cores | 31, 32; 41, 43 | 5.5, 5.4 |
| Gateways' and the log's loops at nice −20, which needs root | 35, 40; 16, 17 | 5.8, 5.9 |

Once nothing is parsed in vain the machine is simply full, and a quicker loop only moves the queue. None was built.

## At the full shape

`STEAL_CORES=4 tools/bench/day LAUNCHER full --cold --in-flight 2500 --warmup 100s --duration 30s`, in turns. f69be227 has other work in it too.

| | 0.8.0 | f69be227 |
| --- | --- | --- |
| Caught up by second | Not by 130 | 55, 55, 55 |
| From second 100: Telegraf's median; p99, s | 12.1; 15.7 | 0.26, 0.20, 0.24; 1.0 in each |
| Prometheus', s | 1.6; 4.0 | 0.54, 0.47, 0.52; 1.4, 1.4, 1.3 |
| A site's rule, p99, s | 1.4 | 0.8, 0.7, 0.8 |
| In the whole run, writes refused; failed | 23,960; 85,418 | 17,514, 15,124, 13,893; 15, 0, 0 |
| Log nodes that lead | 6 | 2 |
| Regions failed over | 0 | 80, 80, 0 |

0.8.0 ran three times, but in two the generator ran out of open files and gave no figures. The checker doubted one `rate` in the third run of f69be227, and one in the run below. It was then found to round a tie in `rate` otherwise than Prometheus does. These runs were not repeated with that mended.

In one more run, on a busier host, the cold start took 110 s to catch up. Then the log, the storage nodes and all nodes each stalled for 10 s. Writes' median was under a quarter of a second again after 30, 25 and 20 s, and no region failed over.

## What is left

[A later record](busy-or-faulty.md) deals with the false verdicts, and with reads at a start.

- **The day is kept up with, and not served.** With four cores gone, waits are ten times the aim, and the first 50 s refuse writes. The store takes 21 cores and the generator four, so only a cheaper day can mend that.
- One node's regions failed over in two runs of three. Their logs were not kept, so we do not know whether it died or was only late.
- While the log stalls, gateways ask about 3M parts in 10 s, and storage loops take 6.6 cores. On the slice half of that was the review of memory at every notice.
- Under a backlog most of a gateway's young generation survives. On the slice it paused for 40 to 200 ms every 0.7 s, and once for a full collection.
- An answer waits for the witness file, and so for one more turn of a loop that is behind: 100 to 400 ms.
- The balancer goes on under overload, and made 340 to 650 moves in those runs.

The shorter lead did not cost a small cluster's top rate. By shuffled remote write on a quiet machine, 528c83a7 took 8.6, 9.4 and 9.5M points/s, and 0.8.0 took 7.2, 8.8 and 9.9M, in turn.

## Wrong guesses

- **That the numbers of keys would be it.** Reading the code, their shrinking limit looked like the perfect loop.
- **That a loop which waits for a core needs a priority.** It needed the work beside it to stop.
- **That 20 s tell a burst from a load.** A cold start lasts longer.
