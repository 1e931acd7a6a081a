# The compiler left trained methods out, and ignored their profiles

## Method

A slice of 26 storage nodes, each with the full shape's load, ran 0.173 of the day on seven cores, with 60 topics, three gateways and three log nodes. Other work filled the machine.
Groups of five nodes had different builds or options in one cluster. Figures are their threads' cores from about second 45 to 105, scaled to 150 nodes. Each is one run, and equal groups differ by about 3%. Compare only within a block.

**The full shape was not run for this record.** On the busy machine the slice's storage nodes cost about half as much again as the full shape's. **These changes take about a tenth off the day by arithmetic, where the aim needs a third.**

## Where the time went

These are 0.10.0's fixes before any of this, in seconds 55 to 85. [The limit](where-the-time-goes.md#the-limit) for the loops is about 0.8 cores.

| Storage nodes' threads | Ran | Queued | Turns a second on each node |
| --- | --: | --: | --: |
| The loop | 5.0 | 13.1 | 98 |
| Scans | 2.2 | 8.6 | 23 |
| Compilers | 2.0 | 3.6 | 13 |
| Flushes, uploads, fetches and disks | 0.9 | 1.1 | 26 |
| The collector | 0.6 | 0.3 | 2 |

| The loop, with the profiler's overhead | Cores |
| --- | --: |
| The kernel: polling, receiving and sending | 1.2 |
| Taking frames apart, and making entries | 1.0 |
| Committing and applying them | 0.9 |
| Reads | 0.6 |
| Chores and heartbeats | 0.3 |
| Decoding messages | 0.2 |
| Netty, timers, flushes' steps and the rest | 1.4 |

No method had over 2%. Only 57% of the loop's samples were in optimized code, and 18% in the first compiler's, the interpreter or stubs. So we began with the JVM, and then with [the log's answers](fewer-answers.md).

## Two causes

**A fifth of the trained methods missed the warm-up.** The JVM does not queue a method for the optimizing compiler while it waits for the first one. A directive now makes the first compiler block, and the node drops that before it joins.
The warm-up costs no more by it, since the first compiler's work halves.

**Most trained profiles counted for nothing.** The compiler ignores a profile of under a fifth of its threshold, which is 1,000 calls, and training ends a profile after a few hundred.
We found that when a threshold four times as high made *compiled* code a quarter slower. [The lower thresholds](cold-loops.md) of a crowded machine had helped mainly for this reason. They are gone, and every role has `ProfileMaturityPercentage=4`.

## Each change

| Storage nodes | All threads | The loop | Optimizing compiler | Verdict |
| --- | --: | --: | --: | --- |
| Before, in two windows | 13.2, 11.1 | 5.9, 5.2 | 2.4, 1.6 | |
| The directive | 11.8, 9.5 | 5.8, 4.9 | 1.3, 0.8 | Kept |
| That, with over twice the inlining | 11.8, 9.4 | 5.5, 4.5 | 1.9, 1.3 | Its warm-up takes 30 CPU-seconds, not 8 |
| The serial collector | 12.7, 10.5 | 6.0, 4.9 | 2.4, 1.6 | Little or no gain |
| | | | | |
| The directive | 10.9 | 5.5 | 1.1 | |
| And lambdas and generated classes never optimized | 10.9 | 5.7 | 0.8 | No gain |
| That, with the cache's classes and `malloc` in huge pages | 10.8 | 5.6 | 0.8 | No gain |
| | | | | |
| Before | 10.8 | 5.2 | 1.5 | |
| The directive, the client's part of fewer answers, and 30 s of training | 9.9 | 4.9 | 1.1 | |
| And a training that reads files, with half the thresholds | 9.0 | 4.7 | 0.6 | Kept |
| And `MaxTrivialSize=35`, with a little more inlining | 9.2 | 4.6 | 0.8 | No gain in all |
| | | | | |
| The kept row | 9.0 | 4.6 | 0.6 | |
| With the JVM's own thresholds | 10.0 | 5.8 | 0.2 | The clue |
| `MaxTenuringThreshold=0` | 9.2 | 4.8 | 0.6 | No gain |
| | | | | |
| The kept row | 8.9 | 4.8 | 0.5 | |
| With the JVM's own thresholds, and trusted profiles | 8.7 | 4.7 | 0.3 | Kept |
| | | | | |
| Before, in 13 nodes on a calmer machine | 6.25 | 2.86 | 0.94 | |
| **All that was kept, in the other 13** | 5.13 | 2.68 | 0.22 | |

In that last run a gateway took 5% less, and a follower of the log 8%. Both groups had the log's part of fewer answers.

A first heap of 192 or 256 MiB took about 0.2 cores off the collector in these minutes. That is 9 to 19 GiB at the full shape, so it was not kept.

**Much of the compilers' gain is work that has moved before the load,** and would have ended within some minutes anyway. The loops' and the scans' gain should last.

## The other roles, and larger nodes

With trusted profiles the compiler inlines much more. A gateway's warm-up took 38 CPU-seconds in place of 13, and a large storage node's 85 in place of 14. With `FreqInlineSize=70` and `InlineSmallCode=1000` they take 15 and 22.

Six storage nodes ran a quarter of the day, two to a group, and each gateway and follower of the log was a group. Figures are thousandths of a core for one node, in two windows.

| | Before | The new training alone | With these options |
| --- | --- | --- | --- |
| A gateway | 467, 470 | 480, 482 | 447, 435 |
| A follower's loop | 88, 83 | | 84, 77 |
| A storage node's loop | 99, 96 | 95, 94 | 89, 85 |

With no warm-up, under 4M points/s of lines and then 1M of remote write, a gateway took 201 and 259 against 211 and 261, and a storage loop 60 and 73 against 64 and 87.

## The price

Training takes about 80 s on seven cores, in place of 50. A crowded node's warm-up took 45 s against 39 in the last run. On a machine that was starved, larger options made warm-ups pass their limit of 180 s, and those nodes then ran three to five times slower. So there is little room for more inlining.

## What stands in the way

| | Cores in the slice | Why it stays |
| --- | --: | --- |
| The kernel | 1.2 | A node still wakes 90 times a second, for three gateways' frames and the reads that go to all |
| Taking frames apart | 1.0 | It is spread over forty methods. Coding rows on gateways would save about 0.15 in all |
| The collector | 0.5 | A heap of 128 MiB is marked every 50 s, and its mixed pauses are twice as long as the others |
| The last flush | 12 to 15 ms a region | A quarter is coding, a third the store's puts, and the rest the loop and the JVM |
| Nodes that are started by themselves | 1.7 on separate machines, in minutes 5 to 8 | They compile under load, since a restart must be quick. Compiling ahead in the background was not tried, nor a failover in the training |

## Wrong guess

That a wake-up pays for the small pages of the JVM's class data. With those in huge pages the loop was no quicker.
