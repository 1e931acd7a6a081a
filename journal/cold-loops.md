Superseded in part: [compiling rare branches at once had a cost, and the codec has no streams now](cold-code.md). [The lower thresholds are gone](warm-up-and-profiles.md).

# A loop that always wakes cold

## The problem

On 150 nodes and one machine, storage loops took 6.5 cores of 22 in a profile of a saturated run. Each woke 140 times a second, for about 300 µs. No method stood out:

| Cores, by the nearest frame that is not the JDK's | |
| --- | --: |
| The kernel: polling, sending and receiving | 1.1 |
| Netty | 1.1 |
| Our loop and transport | 0.5 |
| The codec | 0.5 |
| Taking parts, and committing entries | 1.9 |
| Reads, chores and the rest | 1.4 |

A method as small as a comparison of two timers took 6 µs a tick. Our reading is that a wake-up costs the pages that it touches, each a miss in two levels of page tables. The machine has no counters to prove it.
**The floor** is the kernel's share, and [about 0.4 cores for the rows](cost-of-a-message.md). A thread in C takes 144 µs for a tick of three frames in and two out, which is 0.54 cores.

## Method

A slice of 18 storage nodes with the full shape's load each ran on six cores, with three gateways and a tick of 39 ms. Groups of six or nine nodes had different builds or options in one cluster.
Figures are a group's cores in seconds 40 to 70 of the day, and each is one run. Compare only figures in the same place of a row. Those marked * shared their cores with other work.

## Each change

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| The loop keeps its own timers, and reads plain sockets past Netty's pipeline (c72800c6): the loop | 0.255, 0.252, 0.241 | 0.213, 0.203, 0.211 | Kept, but see below |
| Training waits for its compilers (4a2ee8d1): the loop; C2 | 0.324; 0.043* | 0.303; 0.068* | Kept |
| Rare branches are compiled at once (4a2ee8d1): C2 | 0.050, 0.056 | 0.037, 0.046 | Kept |
| The optimizing compiler's thresholds at a quarter: the loop; scans; C2 | 0.249; 0.240; 0.050* | 0.196; 0.201; 0.081* | Kept |
| The same at four times: the loop; C2 | 0.209, 0.214; 0.044, 0.038 | 0.246, 0.244; 0.031, 0.028 | Worse |
| Twice the inlining: the loop; C2 | 0.209, 0.214; 0.044, 0.038 | 0.195, 0.211; 0.045, 0.046 | Within the noise |
| The JVM's own inlining: the loop; C2 | 0.220; 0.050 | 0.465; 0.642 | It was still compiling |
| `Tier2ProfileDelayFactor=10`: the loop; C2 | 0.249; 0.050* | 0.232; 0.075* | No gain in all |

**The first row may flatter the change.** Each build was trained once. A build with the old loop and the old training took 0.215 and 0.210 in its last two runs, which leaves 6% and nothing.
So one training may differ from the next by as much as a change gains. That was not looked into.

The options hold only for storage nodes on a crowded machine.

**Training starved its own compiler.** That thread gives way to the load. On six cores it compiled 15 methods a second, and the run ended with most of its queue undone, so the cache called those methods unimportant.
With the wait, the trained node optimized 3,400 methods in place of 2,000. A node still optimizes about 500 more in its first two minutes of load.

**A timer must not run Netty's tasks twice between two polls.** The first version did, and so a request that had waited through a stall looked new. `UnreadBytesTest` caught it.

## The log

Each record is walked about ten times on its way through three replicas. In one thread, with heads of uneven lengths, three runs each:

| Reading a record's head | ns |
| --- | --- |
| Byte by byte, through the reader's fields | 20.2, 17.5, 22.5 |
| With the position in a local variable | 16.3, 16.3, 16.4 |
| **Four varints from one word** (120e7f6f) | 8.3, 8.4, 8.4 |

That walk was 0.14 cores at the full shape. An earlier prototype took 5 ± 3% off the log's loops.

While the log presses, each of its notices had a storage node review all its regions. Only a notice that is news does so now (335fba07). This was not measured.

## Where it stands

In the one calm run of the full shape, storage loops took 4.6 cores, their optimizing compilers 0.7, and the log 1.8. That build lacked the lower thresholds, and had other work in it.
**The loops are still three times their floor.**

## Not built

| Idea | Worth, by the profile | Why not |
| --- | --: | --- |
| Files of runs are written past the page cache | 0.2 to 0.4 cores | Most of it is this virtual machine's price for a fresh page. Every replay would then read the disk |
| A codec without Protocol Buffers' streams | 0.2 | We would own the wire format's details |
| Several storage nodes in one JVM | Most of the compilers, and of the cold code | It would cheapen only the benchmark, and one crash would take several nodes |
