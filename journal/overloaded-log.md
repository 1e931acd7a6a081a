# An overloaded log is not a faulty one

Two loops were left after [the window](starved-log.md) and [larger log nodes](large-log-nodes.md#what-is-left). In each, a remedy for faults was applied to load.

## Short of CPU

A batch whose answer is a second late spills into an append for each topic. On starved cores the log then never caught up.

`ShortOfCpuTest` charges a log node 1 ms for each request. Six clients write 18 topics every 20 ms, so batches take a third of the nodes' time, and appends would take nearly twice all of it.
The nodes stall once. The table has the requests outside batches, in the ninth second after the stall.

| Change, added in turn | After a stall of 1.5 s, two seeds | Of 5 s |
| --- | --: | --: |
| None | 7,668 | 7,413 |
| New entries wait for a topic's open appends, and then go in a batch | 2,568; 2,268 | 7,413 |
| A search asks a node that has not answered at doubling intervals, up to 1 s | 324 | Still overloaded |
| Behind four unanswered appends, a small one waits to grow | 0, from the second second | 0, from the third |

So there were three causes, and we had guessed only the first:

- **A topic returned to batches only when no append was open.** That never happens while a commit takes longer than a tick.
- **Every client searched for every topic's leader,** at three replicas every 150 ms. By arithmetic that is 180,000 requests a second at Tidewire's shape, which is about what the collapsed runs had counted.
- **Appends left at every tick, whatever the log answered.** A commit takes several turns of the leader and a follower, and each turn was longer than the last, so no answer came that could have ended it.

At first any append could wait until it was full. Two cases of `FullDisksTest` then failed, since appends of 128 KiB do not fit where those of 20 KB do. In one, disks of a megabyte with a reserve of 128 KiB were not freed in 30 s.
So only an append of under 4 KiB waits. A topic with more than that to send in a round trip stays out of batches until a commit takes less than a tick, but its messages are then a small part of its cost.

The price is that a probe which is lost in a long search is repeated after up to 1 s, where it was 150 ms. A broken connection or an answer ends that wait.

### On real processes it is only better

`tools/bench/log-cost/run` has 150 clients and 60 topics. We took away its `nice`, and stopped all three log nodes for 3 s. With the three changes the log still collapsed, and a count of its messages showed two more sources (6479c9ae).
Followers answer at once, and so were still asked every 150 ms. An owner now backs off from them too, since a new leader announces itself to owners. And we had let no append wait under pressure, which an overloaded log also reports.

With the log nodes on two cores and the clients on four others, one run each:

| | Messages a second from the log | Waits after the stall |
| --- | --- | --- |
| Before | 190,000 to 490,000 | 10 s, and mostly no receipts at all |
| After | 90,000 to 130,000 | Medians of 2 to 6 s for half a minute, and then no receipts |

**So such a log still does not catch up,** though it kept up before the stall. These clients never slow down, where a cluster refuses writes after 2 s, and we have not run a whole cluster so.
Topics return to batches and spill again, and `Holding` and `Pressure` go to every client for every topic. The test's model has neither, so no test shows what remains.
The next step would be to spill only the topic that is stuck, and to send those notices once for a node.

| Not built | Why |
| --- | --- |
| Never spill for lateness | A batch may have been dropped, and a stuck topic must not hold up the others' answers |
| Send batches behind open appends | A writer would have to put the answers of two queues in order |

## Short of bandwidth

[Paced back-fill](live-first.md) keeps a queue of 200 ms before the leader. It is in the network, so no socket looks busy, but pings are late. The controller set the leader aside, and then its successor,
for which the first made way. In `StarvedLogTest` that cost 12 elections in 50 s with three log nodes, and 3 with six.

A faulty node stays late when it leads nothing, and a loaded one is well at once. So a log node that was well within 4 s of being set aside now excuses those in other zones, for as long as
they are found late at least every 10 s. It stays aside meanwhile, or the leaders would be gathered on it again. Both cases now have one takeover.

A brief fault could be followed at once by a lasting one elsewhere. So the excuse ends after four of the node's rests, which is a minute at first, and another leader is tried.

| Not built | Why |
| --- | --- |
| Gateways forgive the queue that they have made | A delay of 300 ms also fills their window, and would then excuse itself |
| Count a long TCP round trip as saturation | A second faulty node would be excused for good |

### The pauses

`tools/bench/starved-log` offered live writes at five times what its links carry, twice. There was no election, and the longest times with nothing stored were 4.2 and 2.3 s.
Answers came in lumps of 132 requests, which is one full tick of 131,072 rows. That takes 2 s to cross a link of 30 Mbit/s, and its requests all end together. So the link was not idle.
Live writes have no window, so they waited a median of 13 s. A follower was still demoted and promoted for its lag.
