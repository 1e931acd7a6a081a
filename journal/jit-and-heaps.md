Superseded in part: [a crowded machine has smaller first heaps, and compiles before its load](crowded-machine.md).

# The compiler's first minutes, and what a collection waits for

[The method](cost-of-a-message.md#method) is that of groups of nodes in one cluster. Cores are scaled to the whole day, and each block of a table is one run.

## The compiler

In the third minute of the full day, storage nodes' compilers took 2.5 to 3.3 cores, in spite of the ahead-of-time cache. We suspected deoptimization, but only a sixth of the compilations were repeats.
A node compiled three methods a second, at 5 ms each. They were of two kinds.

- **Code that runs once a message.** JDK 25 takes its training at its word: a method that was not optimized there waits 250 times as long, for 50,000 calls. One that was only inlined is interpreted 100 times as long.
  In 15 s of training few such methods got hot, so the cache kept them slow for minutes.
- **Flushes, and reads of files,** which first run in that minute.

The training node now has much lower thresholds, and runs for 20 s.

| | Loop | Optimizing compiler: first 40 s | Next minute | Third minute |
| --- | --: | --: | --: | --: |
| The old training | 5.9 | 7.1 | 2.7 | 2.0 |
| Low thresholds, for 30 s | 5.1 | 12.7 | 5.9 | 2.5 |
| And no uncommon traps or loop optimizations | 5.4 | 9.5 | 9.6 | 2.4 |
| Low thresholds, and the JVM's own inlining | 5.0 | 11.7 | 18.8 | 5.0 |
| | | | | |
| Low thresholds, on full cores | 4.0 | 4.3 | 6.4 | 2.2 |
| And leaving the interpreter after 16 calls | 4.0 | 4.0 | 5.5 | 2.4 |
| And loops counted a 64th as often | 3.9 | 4.0 | 5.1 | 1.8 |
| And no loop optimizations | 4.1 | 4.0 | 3.8 | 1.6 |
| And half the inlining | 4.2 | 3.6 | 2.2 | 0.9 |
| | | | | |
| **All of those, but with loop optimizations** | 4.4 | 7.0 | 1.2 | 1.0 |
| With the earlier inlining | 4.2 | 9.8 | 2.1 | 1.4 |
| Without loop optimizations | 4.7 | 6.4 | 1.5 | 1.0 |
| With half the inlining again | 4.6 | 6.4 | 1.3 | 0.9 |
| Optimizing after 8,192 calls, not 2,048 | 4.5 | 4.3 | 1.8 | 1.8 |

So the training makes the loop faster, and less inlining pays for it. That is still only for a machine with more storage nodes than cores. The first compiler takes another 0.4 to 0.6 cores under every option.

Thresholds ten times as high for untrained code took the loop from 4.2 to 5.6 cores and saved no compiling, since such code stays in its slow, profiling form. Pinning each loop to a core gave 4.1.

With the first compiler alone, a cold start took 16 cores in place of 26, and the third minute cost the same in all. But scans took 1.4 times as long for good, so it was not kept.

## Heaps

Under `up`, a node had its whole heap from the start, untouched, and G1 did not mark until 45% of it was old. So every promoted page went to fresh memory, which on these virtual machines costs up to 10 ms a megabyte.
Now a heap starts at what a busy node holds, and is marked once 70% of that is old. Three nodes with the load of the day on 12:

| | Resident MiB a node | Collector, cores | Its system time over its user time |
| --- | --: | --: | --: |
| Before, at 150 s | 1,768 | 0.32 | 2.2 |
| After, and touched at start, at 200 s | 1,226 | 0.05 to 0.07 | 0.1, and 0.7 while it outgrew its first size |

On a crowded machine, touching the first heap halved the collector's 0.2 cores and spared 0.1 of marking. It cost 100 MiB a node in the third minute.
That spread the nodes' arrivals so far that the controller gave every region to the first. Touching after joining had a node judged dead on a starved machine. So `up` starts the controllers last.
A small cluster is not touched, since it is mostly idle. With fixed young generations, an idle default cluster still holds 1.8 GiB after two minutes, against 1.3.

The serial collector held 237 MiB a node against 300, for 0.1 cores more. It was not kept, because a request waits for every node, and some node would always be in a full collection.

## What a pause waits for

A young collection is 2 to 3 ms of work, yet its p99 was 30 to 40 ms, and touching the heap did not change that. The long ones had used no CPU. They had waited for a core while scans filled the machine.

- **G1 took that for slow copying,** and shrank the young generation to 16 MiB, which made more pauses. It is now fixed: 48 MiB on a crowded machine, and otherwise a twelfth of the heap, from 128 MiB.
- **A nice value does not hand over a core.** Linux lets the running thread finish its slice, unless the one that wakes has a shorter slice. A collection passes between threads several times, and a write passes through many loops.
  Threads that give way now ask for a slice just over the usual one.

One core had five spinning threads, and one that woke every 5 ms. Two runs each:

| The spinners | The sleeper's delay, p90 in ms | p99 |
| --- | --- | --- |
| Nice 10 | 3.5, 3.6 | 3.9, 3.9 |
| **And a slice of 3.1 ms** | 0.1, 0.1 | 4.2, 4.2 |
| `SCHED_IDLE` | 0.1, 0.1 | 0.3, 0.6 |

The last would let a scan that has lost its core hold up its own node's collection for much longer. At nice 10, reaching a safepoint already took up to 85 ms.

## Where it stands

On a slice of 24 nodes at 36dd320d, in the third minute, the compilers took 1.4 cores and the collector 0.05. A node paused 0.12 times a second, for at most 20 ms, against 0.42 times and 41 ms with a small, untouched heap.
A young generation of 96 MiB made half as many pauses, each nearly twice as long. In that run the earlier inlining cost 0.3 cores more in the compilers, and 2.1 more in the first 40 s. A cold start still fills the cores.

The default cluster ran grouped lines flat out, on five cores that other work shared. It did 3.72M points per CPU-second before these options, in one run, and 3.56M and 3.63M with them.
The p99 was 109 ms against 201 and 148. Those runs are too few and too noisy to show or rule out a small loss.
