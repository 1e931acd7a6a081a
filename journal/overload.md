# Overload by reads

Its last section is superseded by [A small read's cost follows its matches](small-reads.md).

## The problem

With 300 small queries a second, a quarter of them to every node, the full shape of 0.6.0 collapsed in six runs of six. Writes waited over 20 s, half of the reads failed, and
nodes were failed over. A gateway began up to 1,536 reads at once, about half of a read's cost on a node falls on the loop that takes writes, and a node that gave up was asked again.
Long scans also queued in order of arrival, so a rule over the fleet waited 105 s behind 400 panels.

Two setups gave the figures below.

- **The slice:** 24 storage nodes, 1,920 regions and two gateways on six cores of a busy machine, taking 0.48M points/s. A driver sent 300 reads a second from cold JVMs, and then a storm of
  3,000 panels a second, half of them to every node, and 20 over the fleet. It checked each answer's value. Runs of one build differed by a factor of two, so trust only large differences.
- **The full shape:** `tools/bench/day STORE full` on 32 quiet cores.

## Where reads wait

| Option | Verdict |
| --- | --- |
| Queue on each storage node | It knows its own delay and sees all gateways. But a burst of 1,000 wide reads is 150,000 messages from a loop that takes writes, and old nodes would have no cover. Not built |
| A rate at the gateway | A dead node cannot clog it. But it goes on sending when nodes are too swamped to answer. Not built |
| A fixed number of reads | Eight tamed a slice of 0.6.0, but it is too few across zones. Not built |
| **A window at the gateway, which follows the nodes' own word of their delay** | Chosen (be7a3b9f). It replaces the pacer of like queries, and the count of queued ones |

Timing reads at the gateway would have needed no new field, but cannot tell load from distance, a dead node or a slow store.

Long scans still wait on the nodes, since only a node learns that a scan is long. One `FairQueue` orders the gateway's lanes, the nodes' queues and their slices. Ranks are weighted 15 to 1 and
not strict, so that a flood of instant queries stops no dashboard. The rule behind 400 panels now takes 0.11 and 0.31 s in two runs, against 0.06 and 0.09 s alone.

A retry takes a turn in a window, and all retries count as one token. So their budget needed no mechanism of its own. In a run on the slice, 0.6.0 asked for 447,000 regions again, and the first build for 123.

## Telling a burst from overload

Refusing by the age of the oldest waiter would refuse most of 300 heavy queries that arrive together, which 0.6.0 answers. So only a queue that *goes on growing* is cut. Three first tries were wrong:

- A burst that the window fed slowly to the long reads' lane looked like growth there. Time now goes by arrival at the gateway, and it takes 50 latecomers.
- One second without growth ended the count. Boards come in lumps, so at the full shape panels hung for 40 s and were never refused. It now takes three.
- A cut queue kept 50 reads, which a lane that served 3 a second took 17 s to drain. It now keeps at most two seconds' worth, and at least 10.

The price is that a storm's first 2 s are queued and then refused, not refused at once.

## The signal

| Step | What showed |
| --- | --- |
| The window grew when a read was overdue, to get past a dead node | In a simulated storm a swamped node finished no slice, so it reported no delay, and the window ran away. Silence now never widens it, and nodes also report late timers |
| The longest delay among a read's nodes, and a window of at least 1 | Fine on the slice. At the full shape one of 150 nodes is always late: on an ordinary day a zone's rule took 1.3 to 2.9 s at the median, against 0.2 s in 0.6.0 |
| The mean delay, leaving without the last tenth of the nodes, and at least 2 (6ab6f9d4) | The p99 of such rules was 0.3 to 1.4 s in the 5-s spans of the same day, from 45 s on and until 10 s before the storm |

## Scans behind writes

One run each on the slice, as median and p99 in ms, with the first signal:

| | Writes, cold | Writes in the storm | Wide rules in the storm |
| --- | --- | --- | --- |
| A target of 10 ms; three runs | 45 to 60; 746 to 1,164 | 52 to 59; 189 to 213 | 311 to 930; 972 to 2,257 |
| A target of 25 ms | 68; 1,058 | 63; 196 | 211; 1,313 |
| The gateway's read threads at nice 10 | 39; 606 | 52; 180 | 277; 884 |
| Those and the nodes' short scans at nice 10 | 29; 226 | 26; 127 | 1,390; 2,796 |
| Two more places for rules | 71; 1,089 | 102; 383 | 286; 1,829 |
| Those, scans at nice 10, and 25 ms | 42; 350 | 55; 350 | 316; 1,285 |

Only the nodes' nice value helped writes. It also lengthened the waits that narrow the window, though no write shared them, so a wait for a scan thread now counts an eighth (01810c75).
The cost is that short scans no longer outweigh long ones and merges for a core, and that other programs on the machine slow them more.

The builds without and with that change alternated at the full shape, with `--storm 100 --warmup 105s --duration 20s`:

| | Points written in the storm, of 5M/s | Lines' median wait, s | A site's rule, median and p99, s | Failovers | Wrong answers |
| --- | --- | --- | --- | --- | --- |
| 6ab6f9d4 | 1.7M, 1.6M, 2.0M | 26, 8.2, 7.7 | 0.32, 0.28, 0.24; 4.8, 3.7, 4.5 | 0 | 0 |
| 01810c75 | 3.1M, 2.6M, 2.1M | 10, 3.6, 5.1 | 0.27, 0.27, 0.25; 2.2, 2.7, 8.1 | 0 | 0 |

**Both miss the aims by far,** which were a median of 100 ms for writes and 1 s for a site's rule. The ordinary day already fills that machine, and writes were seconds to a minute behind before each storm began.
But the storm did take half of what they had. These builds had a window for each node for reads of a few regions, so even the narrowest let 900 in at once, and 3,000 panels a second were served.
All such reads now share one window (0d909252). **That has run only on the slice.** Its price is that a storm on one site can narrow the window for other sites' panels.

There 402794a2, with the ahead-of-time caches, alternated with 0.6.0. The storm lasted 15 s, and no answer was wrong. Times are in ms.

| | 402794a2 | 0.6.0 |
| --- | --- | --- |
| Writes in the storm, median | 41, 41, 44 | 1,082, 1,304, 981 |
| Their p99 | 249, 202, 215 | 2,504, 2,454, 2,259 |
| A site's rule, p99 | 344, 427, 408 | 26,855, 19,116, 16,315 |
| Rules that failed or were refused | None | Nine in ten |
| A site's rule 5 to 10 s afterwards, p99 | 41, 33, 35 | 13,357, 12,328, 10,751 |
| Regions failed over | 0, 0, 0 | 413, 0, 0 |

In the first 15 s from cold, the new build refused 14 to 26% of the wide rules.

## The rules at eedb8e23

A rank gets 15 of every 16 turns that it shares with lower ranks, in gateways and on storage nodes. Within a rank the tokens take turns, and
within a token the senders. A sender is one `User-Agent` at one address, so all the users of one Grafana are one sender.

A gateway lets a few reads begin at once, and the others wait. It keeps one such *window* for reads of up to eight regions, and one for the costlier reads of many. So a site's query
does not wait behind queries of the whole fleet. A read leaves its window when nine tenths of its nodes have answered it or found it [long](#sharing). A retry takes a turn again, and
all retries together get the turns of one token.

Each answer says how long work waits on its node. A window narrows while the mean of those waits is over 10 ms, or that of one node or the gateway itself is over 80 ms, and widens
otherwise. The first holds 8 to 256 reads, with 24 more places for rules and high priority. The second holds 2 to 64, with 2 more, and `skerry_gateway_read_window` and
`skerry_gateway_read_delay_seconds` show its width and wait. A node that is only distant, dead or silent does not narrow a window.

A burst is not refused: a board's panels, a group of rules or hundreds of heavy queries wait and are answered. Reads are refused once more have
arrived than were served for 2 s and 50 reads on end. Their queue is then cut to between half a second's worth and two seconds', and to no fewer than 10. The sender with the most waiting loses
first, and each rank is judged by itself. `skerry_gateway_reads_waiting` shows the queues, and `skerry_gateway_read_failures_total{type="unavailable"}` counts refusals among other failures.

### Sharing

A scan's size on a node is counted in points, with 16 more for each series and 8 for each key that it selects or tests.
A regular expression adds one for every eight steps that it takes.

| Size | Up to | Runs |
| --- | --- | --- |
| A *glance*, as of one device. Every scan starts as one | 16,000 | At once, ahead of all others |
| *Short* | 500,000, and a 32nd of `--scan-memory` | On `--query-parallelism` threads, at least two. It never waits for a long one |
| *Long* | | By turns on as many other threads. Over more than about five hours, several can share one region |

Scan threads run at nice 10 and yield their cores every millisecond, so that they give way to writes. Only a rule's scan of one or two regions runs at normal priority, on
`--query-parallelism` threads of its own, until it proves long. In every queue, a sender's reads that name a site take turns with its other reads.

Of the short and of the long, six more are admitted than there are threads, and fewer long ones if memory is short. The rest queue by
[rank](../docs/querying.md#overload), and hold nothing meanwhile. Scans of a lower rank [take no place](tail-of-reads.md#panels-held-the-places-of-rules) from a higher one. A scan whose first keys show that it will be long is treated as long from then on, but is
first tried up to the short size in a queue of its own. Files that are not cached are fetched 64 at a time and by rank, while other scans run. A query
stops on every node when it times out or its client leaves.

A large PromQL query that others crowd out of a gateway's `--query-memory` lets go of what it holds and queues. Such queries begin
again one at a time, and other queries leave room for the one whose turn it is.

## The incident

`tools/bench/day STORE 0.16 --incident --duration 20s`, from 45 s after the first read, alternating. The newer builds also start from the JVM's ahead-of-time caches. The third round ran beside heavy other work.

| | Writes' p99, ms | Wide rules' p99, ms | Reads refused or failed | Cores, of six |
| --- | --- | --- | --- | --- |
| 0.6.0 | 106, 120, 17,760 | 193, 160, 23,265 | 0, 0, 0 | 6.0, 6.0, 3.0 |
| 6ab6f9d4 | 50, 61, 473 | 52, 62, 1,062 | 0, 0, 297 | 4.1, 4.1, 3.4 |
| 01810c75 | 43, 40, 67 | 89, 63, 195 | 0, 0, 0 | 4.3, 4.3, 4.4 |

On quiet cores this slice does not bring 0.6.0 down, so it is milder than the full shape, where the incident has not been run again. Wide panels are refused for the first half minute, while the nodes compile.

## A lack of CPU that all share

In the slice's collapse no node was judged slow, but five were silent for over the timeout, and 421 regions failed over. With the first window two nodes' regions still did, in one run.
A loop's own running and waiting for a core were forgiven already, but not its waits for other threads that have no core.

Each heartbeat now says whether the loop waited for a core for a quarter of the last second. While most nodes say so, the controller excuses lateness as it does during a replay, and waits five timeouts
as it does when most are silent (bd9bcbb1). No later run had a failover. The kernel's pressure figures were turned down: they count other programs' cores too.
The price is that a node that freezes on a starved cluster is replaced after 5 s, not 1. Balancing goes on, or a starved cluster could never fill new nodes.

At first a node's word held for 5 s. The fault suite's `move-freeze-leader` then failed its limit of 2 s, since a new cluster is short of CPU while it compiles. On eight cores writes paused for 4.3 to 5.2 s in four runs of four.
Now each heartbeat replaces the word, which needs no timer, and three runs paused for 1.1 to 1.3 s. One of 0.6.0 paused for 1.0 s. The storms in this record ran before that change.

## Making a wide read cheaper

On 12 warm nodes with 12 topics, a wide read cost each node about 0.4 ms on its loop and 0.5 ms on a scan thread, and the log 0.05 ms. Of a node's samples in Java code, opening regions took 25%,
taking snapshots 8%, decoding the task 6.5%, and sending confirmations 3%.

| Change | Gain | Kept |
| --- | --- | --- |
| One confirmation for the reads of one turn of the loop (d225c418) | None that showed, with reads sent singly or in fours | No |
| One confirmation for each log leader | Not built. The transport already sends a turn's messages to a leader in one write, and each topic still needs its own round, so at most those 3% | |
| Routing without boxing (113bf042) | Starting a read of 12,000 regions on 150 nodes took 0.4 to 0.5 ms, against 0.6 to 0.8 | Yes |
| A cache of routes | Not built. It could save part of that 0.4 ms, of about 150 ms in all | |
| Reads that arrive together, sent together | They are already: when the driver sent fours, the nodes' loops used 0.44 cores against 0.67 to 0.73. Gathering four at a gateway would take 0.4 s on an ordinary day, so it was not built | |

What is left is the work for each region, which needs an index of series.

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

Lower ranks still get one turn in 16, and one in three among long scans that have begun. Within a rank, tokens and senders take turns, and a site's query does not wait behind queries of the whole fleet.

A burst, such as a board's panels, waits and is answered. Only when a queue goes on growing for 15 s, or for 2 s past 400 reads, do reads get 503, with `Retry-After` and the word `overloaded`. The sender with the most waiting reads loses first.
While live writes get 503 and most storage nodes or their machine are short of CPU, so do most long reads of the last two ranks, such as a panel of the whole fleet.
