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
