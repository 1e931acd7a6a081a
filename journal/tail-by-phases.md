# The tail of writes, by its phases

## The problem

Twice a temporary build had traced [where a write waits](where-a-write-waits.md), and each trace was thrown away. Gateways now keep the phases as histograms, and `tools/bench/day` prints them for its measured time. `tools/bench/phases.py` explains each, and reads them from any cluster.

A cut's half and 90% count its parts and not its nodes, which needs no state for each node. A request's time unread in its socket is not seen.

These are one run each of a9aa246d, while the host took 2.5 cores. Figures are p50 and p99 in ms.

| | Until the tick | Packed | Half acknowledged | 90% | The last | From 90% to the last | Prometheus' writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 nodes | 13; 34 | 3; 12 | 14; 45 | 14; 70 | 15; 146 | 0.3; 126 | 39; 175 |
| 150 nodes | 18; 51 | 6; 21 | 34; 90 | 38; 99 | 45; 144 | 0.4; 48 | 72; 169 |

So on 12 nodes the tail is one storage node, and another each time. On 150 the whole cut is late, as when all wait for cores. A move was last in 6 and 12% of the cuts.

## On 12 nodes, collections waited for fresh pages

Two thirds of the time of storage nodes' collectors went on page faults. Under `up` a heap [starts small](jit-and-heaps.md#heaps), and G1 enlarged it region by region, inside the pause that needed the room. A node that is started by itself touches its whole heap first, and never had this.

| Option | Why not, or why |
| --- | --- |
| Touch the whole heap | 45 GiB for the twelve storage nodes |
| A larger first heap | It only moves the edge, and the memory is never given back |
| More free room after each marking | Growth then comes in steps that could be touched, but it costs a fifth more memory |
| Large arrays as ballast | They are freed only after the next pause has looked for room |
| **Commit the whole heap, mark it as soon as the small one, and have a thread ask the kernel for the next pages** | Chosen, and the only one built: `FreshPages` |

Two storage nodes with the load of the twelve ran one day each way:

| | Before | After |
| --- | --- | --- |
| The kernel's time in each node's pauses, s | 0.46, 0.88 | 0.03, 0.02 |
| Their own work, s | 1.04, 0.84 | 0.91, 0.93 |
| Markings | 4, 4 | 3, 3 |
| The whole cluster, GiB | 6.2 | 7.2 |

The host took five cores in the run before and none in the run after, which lengthens faults too. So the waits of those runs do not compare, and **the gain in p99 is not measured.**
We expected a quarter of that gigabyte, and did not find the rest. The thread relies on G1 taking old regions from the heap's start. If that changes, the pauses are as they were.

A crowded machine's nodes are left as they are. A quarter of their pauses' CPU time is the kernel's, but they hold so little more than their first heap that they would mark all the time.

## What stands in the way

- **50 ms on 12 nodes.** A tick is 30 ms and a cut takes 14. A storage node still pauses for 15 to 35 ms every 5 s, to copy 40 MB of young buffers, so about one cut in twenty meets a pause. It needs both a shorter tick and buffers that are not copied.
- **100 ms on 150.** A tick is 40 ms, and 150 loops that wake together wait for a core nearly three times as long as they run. Only cheaper loops shorten that.

## What stands still: the disk

`tools/bench/stalls` sends small shuffled writes beside the day, and sets each beside the JVMs' pauses and the states of loops and journals. This is one run of fd2c841e on 12 nodes, on a machine that ran nothing else.
Its writes took 35 ms at the median and 105 at the p99. Figures are the longest stall that a write met, in mean ms.

| | Two journals in a sync | A gateway's loop | The log's | A storage loop | A storage node's pause |
| --- | --: | --: | --: | --: | --: |
| All writes | 7.4 | 8.1 | 9.3 | 9.3 | 2.6 |
| The slowest 2% | **95.6** | 10.7 | 10.3 | 10.6 | 7.2 |

The disk was the longest stall in 95% of the slowest writes. In 28 s it stalled 34 times for over 20 ms, and for up to 150. One disk takes three journals, their files of runs, the store and twelve caches there, about 200 MB/s by arithmetic.
**What those syncs waited for was not found, and the aim of 50 ms is missed.** It was [found later](reused-runs.md).

### What holds up a sync

On another machine, three threads each wrote and synced 570 KB every 30 ms, while three others each did this to a file of 64 MiB. The file system was ext4 with `discard` and no journal, and other work shared the disk.

| Beside the syncs | Their p90, ms | The longest |
| --- | --: | --: |
| Nothing | 3.9, 2.4 | 12, 7 |
| Writing with a sync every 2 MiB, as for a file of runs | 7.7, 5.3 | 13, 23 |
| With one every 512 KiB | 4.5 | 24 |
| Writing it all and then syncing, as when the kernel writes a cache back | 34 | 94 |
| Deleting it | 34, 37 | 46, 40 |
| Freeing it in steps of 8 MiB | 10 | 15 |
| **In steps of 2 MiB** | 5.9 | 8 |

So the log now frees its dead files in steps (`LocalDisk.discard`). A topic's replicas delete at the same moment, and once they trim it is many files in a row.
The gain in a cluster was not measured. It should show only in long runs, since a busy log reuses its segments and trims nothing in the first 90 s.

The suspects that remain are the three nodes' files of runs, which are written in the same moment, and the kernel's write-back of caches. A run with the log on a disk of its own would tell them apart.

### A smaller young generation lost

A slice of two nodes on a busy machine had pointed elsewhere: a storage node's pause was the longest stall in 59% of its slowest writes. Its log writes a sixth as much. **That was a wrong guess for the whole day.**

Those pauses are copying, at about 1.3 GB/s. Of the 50 to 75 MB that a node allocates each second about 13 survive, and by arithmetic half of that is regions that move in. In each pair below, the two nodes of one cluster had different options for about 100 s.

| Young generation | Pauses' p50; p90, ms | Their CPU, s | Resident GiB |
| --- | --- | --: | --: |
| 320 MiB, as it is | 39; 69 | 0.8 | 1.82 |
| 64 MiB, and a quarter as many old regions in a pause | 15; 27 | 1.7 | 1.43 |
| | | | |
| 320 MiB | 45; 89 | 0.8 | 1.93 |
| 96 MiB, likewise, with more room for survivors and only regions under 65% live | 22; 36 | 1.6 | 1.50 |
| | | | |
| 320 MiB, untrained and overloaded | 65; 99 | 1.5 | 1.86 |
| 96 MiB, without that last limit (9793a6e6, removed by 39c0ca1e) | 40; 86 | 3.0 | 1.64 |
| | | | |
| 96 MiB, promoted at once, with four threads | 28; 48 | 1.8 | 1.77 |
| Generational Shenandoah in 1.5 GiB | Mostly under 1 | 17, with its other threads, in the whole run | 1.70 |

Twelve nodes would hold 3 to 5 GiB less, which still misses the aim of 20. They would take 0.1 cores more, and be paused for twice as long in all. Cost comes first, so the young generation stays.

### Where the memory is

A storage node of the slice held 1.9 GiB, of which 0.6 was live: 0.25 of buffers, 0.25 of cached pages and lists, and 0.1 of tables and results.
The young generation is 0.35, old garbage about 0.5, the pages that are provided ahead 0.2, and the JVM's own 0.25. Twelve of those are 23 GiB. A gateway held 1.7 and a log node 0.5.
So little is touched that could go for free: each part is traded for the collector's CPU, or for faults in its pauses.

Shorter ticks were not tried again. They would save a mean of 5 ms for each 10, of a tail in which the disk takes 95.
