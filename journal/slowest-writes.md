# The slowest writes on 150 nodes

## The problem

A shuffled write waits for the slowest of 150 nodes. Its p99 was about 500 ms, against an aim of 100.

A temporary build (7d1f05e9 has its patch) noted when each frame, batch and receipt was sent and read, and followed the last part of each sampled write through them. Beside that lay every JVM's log of safepoints.

## A collection waited for a scan that had no core

A storage node collects every four or five seconds, for 6 ms. In the longest 3% of its pauses, two thirds of the time passed before the collection began.
When the fleet is read, 150 scans share ten cores at a low priority. One that loses its core in Java code gets it back after fourteen others, and until then its node's loop stands still too.

| Option | Why not, or why |
| --- | --- |
| A larger young generation | It halves the pauses, but nearly every tick of a fleet's read would still meet one |
| The loop brings on a collection between ticks, while nothing scans | Only filling the young generation does that, which costs as much as the collection. Not built |
| Locks on files, or a kernel's semaphore | The first has no timeout, so a paused node would stop others. The second outlives a killed cluster. Not built |
| **Scans take leases on places in shared memory, and sleep until they have one** | Chosen: `SharedCores`. A sleeping thread holds up no collection |

There are as many places as scans have cores, for each of two lanes. A lease ends after 100 ms, a wait after 1 s, and a scan gives its place up before it waits for the store. Only `up` does this, and only with more storage nodes than cores.

On a slice of 18 nodes and six cores, a prototype for long scans was turned on and off every 30 s. Figures are ms:

| | On | Off |
| --- | --- | --- |
| The longest 3% of storage nodes' pauses | 14, 20 | 40, 58 |
| Of that, before the collection began | 2, 6 | 26, 27 |
| The slowest 1% of shuffled writes | 58, 56 | 63, 71 |

## At the full shape

The builds took turns for 40 s and then 60 measured. In the second pair storage nodes had a young generation of 96 MiB, and in the third scans could use any core.
**The host took cores in five of the six runs, and more from those without the leases. So only the first row below compares the two.**

| | Without | With |
| --- | --- | --- |
| Waiting to begin, in the longest 3% of storage nodes' pauses, ms | 116, 50, 14 | 12, 0, 1 |
| Cores that the host took | 7.4, 3.3, 2.3 | 0.5, 0.0, 0.2 |
| M points per CPU-second | 0.236, 0.151, 0.234 | 0.234, 0.263, 0.237 |
| Telegraf's p99, ms | 14,254, 27,329, 6,296 | 27,034, 110, 285 |
| Prometheus' | 30,032, 47,350, 18,678 | 41,222, 126, 623 |
| Seconds for a rule of the fleet, at the median | 3.4, 6.4, 1.5 | 16.8, 1.3, 0.6 |

Every answer that was checked was right. In the calm run a shuffled write's time went like this, in mean ms:

| | Until the tick | Packing and sending | To the node | To its append | To the log | To the release | Sync | Quorum | To the gateway | Answer | In all |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| The middle fifth | 24 | 10 | 3 | 2 | 3 | 3 | 5 | 4 | 1 | 1 | 56 |
| The slowest 1% | 36 | 16 | 14 | 9 | 8 | 9 | 8 | 5 | 12 | 8 | 124 |

Storage nodes' collections are 13 ms of the slowest writes' time there. The rest is spread over every stage, as waits for a core would be. Only 4% of them had a part sent again, so moves do not set the tail.
The larger young generation made 837 pauses in place of 2,021, but longer ones, and took 13 GiB. It was not kept.

## What is left

See also [the phases](tail-by-phases.md), and [the false verdicts](busy-or-faulty.md).

- **The aim of 100 ms was missed, even in the calm run.**
- **Five runs were many seconds behind at the start, and four had not caught up after 100 s.** One of those lost only half a core to the host. Gateways' loops were the narrowest place: each ran for 30 to 40% of the time, and waited for a core for over half.
  In three of them a write waited 0.6 to 1.3 s for its tick, and 0.1 s for packing. No stage on the storage nodes or the log took over 40 ms in the middle.
- **Such an overload moved regions.** In two runs 223 and 4,044 left nodes that were judged sick, and in two others 711 and 1,217 failed over. Storage loops waited for a core for only a tenth of the time, so the controller most likely never took the cluster to be short of CPU.
- Two in five shuffled writes got their last acknowledgement from a storage node, and not from the log. [Moves were the cause](fences-in-batches.md).
