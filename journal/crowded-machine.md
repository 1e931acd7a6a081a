# 150 nodes on one machine: bursts, cold starts and memory

## The problem

At the full shape, Tidewire's writes had a p99 of 0.5 to 0.8 s, all of it from the seconds in which the fleet was read. A cold start left them 10 to 18 s behind, and took 35 s or more to catch up.
The cluster held 62 GiB, where 0.6.0 held 46 to 50.

## What delays a write

We traced the scheduler for 22 s of the day (`perf record -e sched:sched_switch -e sched:sched_waking`), on a machine where other work took half of the cores.
When the fleet was read, scans and compilers took every idle core. These are mean waits for a core, in ms:

| | Between the bursts | In one |
| --- | --: | --: |
| A storage node's loop | 0.7 | 0.8 |
| A log node's loop | 0.3 | 1.0 |
| A gateway's loop, which runs 600 times a second | 0.3 | 1.0 to 2.4 |

Of the waits over 4 ms, only about a tenth was spent behind a scan or a compiler. **The threads that take writes were waiting for each other.**
The kernel wakes a thread on an idle core if there is one, and a core that runs at nice 10 is not idle. So a gateway lost its core to the storage nodes that it had just woken, in the middle of a tick.

The other cause is collections. A read of the fleet brings one on in many nodes at once, each must first wait for its scan threads to get a core, and a shuffled write waits for the slowest node.

## Runs of each change

One run each, on a machine that ran nothing else, in seconds 70 to 115. The host was busy in the second.

| Compiled before the load | Scans and compilers | First heap; young, MiB | Longest p99 at the start, s | Writes' p99, ms | A site's rule | Cores of compilers | M points per CPU-second | GiB | Ready after, s |
| --- | --- | --- | --: | --- | --: | --: | --: | --: | --: |
| Nothing | On half of the cores | 224; 48 | 9.0 | 195 to 282 | 112 | 2.9 | 0.295 | 61 | 24 |
| Storage nodes | Anywhere | 224; 48 | 10.6 | 382 to 498 | 159 | 0.9 | 0.315 | 62 | 85 |
| Gateways and the log too | On half | 128; 32 | 3.1 | 138 to 162 | 64 | 0.7 | 0.347 | 46 | 80 |
| The same | `SCHED_IDLE` | 128; 16 | 3.6 | 135 to 182 | 54 | 0.8 | 0.344 | 46 | 69 |

## Where scans run

Runs differ by more than these choices do, so two clusters changed them every 30 s, which is the period of the boards. Figures are writes' p99 in the worst 5 s of each period, in ms. Compare only within a column.

| | First run | Second run |
| --- | --- | --- |
| Scans on any core | 495 | |
| On half of the cores | 563, 435 | |
| **On a third** | 243, 376 | 296, 340 |
| On 7 of 32 | | 536, 253 |
| Anywhere, and sleeping for 16 times as long as a yield took | 596, 476 | |
| The same on half | 420, 489 | |
| On half, with `SCHED_IDLE` | 413, 758 | |
| On half, at nice 0 | 887, 741 | |
| On a third, and storage nodes' other threads at nice 5 | | 348, 454 |
| And a slice of 1 ms for gateways and the log | | 311, 464 |
| On a third, and the other threads on two thirds | | 164, 394 |
| **On a third, and the other threads with `SCHED_BATCH`** | | 198, 205 |

A thread with `SCHED_BATCH` does not take the core from the one that woke it. A third cluster turned that off and on ten times. The median of the worst 5 s was 244 ms without it and 200 with it, and the mean p99 of all spans was 146 and 128.

Both hold only under `up`, with more storage nodes than cores. The price is that a large query or merge there cannot use an idle machine's other cores. On seven cores a panel of the fleet took up to 2.5 s.
With `SCHED_IDLE`, a node once waited 695 ms for a scan to stop. The losers were patches of a few lines, or were set from outside, and are not committed.

## Compiling before the load

JDK 25 can compile a trained method as soon as the classes that it needs are initialized (`AOTCompileEagerly`). So training now lists the classes that each role initialized.
A node of a large local cluster initializes them, and waits for its compilers before it joins (a7d8087b). That includes the code of flushes and of reading files, which used to be compiled in the second minute, by every node at once.

**This moves work, and does not save it.** A storage node spends 7 CPU-seconds on it, so the full shape is ready after 60 to 70 s in place of 24. Part of the better cost in a short run is only that move.
What users gain is that the first writes wait for 3 to 5 s and not for 10 to 18. A small cluster, and a node that is started alone, do not wait: a restart under load should be quick.

- Two fifths of the optimizing compiler's time seemed to go on the JDK's code for starting, such as reading jars. Training now leaves that out. It spared only a tenth of the methods.
- An access through a `VarHandle` that has never run stays a slow call in code that is compiled so early. It took 2% of the loop, so the two classes that have such accesses run each once as they are initialized.

## Memory

A node held 374 MiB: 224 of heap, 54 of the ahead-of-time cache, 19 of the JVM's library, 18 of code and about 60 else. Of these, 50 are shared among all nodes, and counted in each.
Only 53 MiB of the heap were live after 160 s. It had been sized for a full write buffer, and touched. But among 150 nodes the log's budget has a buffer flushed long before it is full.

A crowded node now starts with 128 MiB, of which 40 are young. **That wins the memory back for the first minutes only.** Heaps then grow, to a mean of 172 MiB in minute 7, when the cluster held 55 GiB. In minute 12 it held 60.
What grows was not looked into, and the earlier heaps were not run for so long. Marking now begins in the third minute. With it the collector takes 0.24 cores in place of 0.07, and a pause's p99 is about 90 ms in place of 50.
A young generation of 16 MiB made twice as many pauses as one of 32.

## What is left

- Storage loops take 4.4 cores, against 1.6 for the same day on 12 nodes. [That is the cost of waking them](cost-of-a-message.md).
- Gateways take 3 cores at either size, two of them in parsing.
- The spans with a read of the fleet still have a p99 of 110 to 200 ms, and the others 80 to 90.

## Wrong guesses

- **That a low priority is enough to keep scans out of writes' way.** It decides who runs on a core, and not where a thread is woken.
- **That a cold start is the storage nodes' compilers.** With only those nodes warm, and nothing else changed, it was as long as before.
