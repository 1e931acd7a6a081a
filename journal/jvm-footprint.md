Superseded in part: [the ahead-of-time cache is now used, and a crowded machine inlines less](fast-starts.md). [Heaps are sized anew](jit-and-heaps.md).

# What a storage node's JVM costs: compilers, collector and memory

## The problem

At the full shape under remote write, in minutes 5 to 7, 0.4.0's storage nodes spent about 1.25 cores compiling and 0.85 collecting,
of 12.5 for the whole cluster. A grouped run on one machine grew from 42 to 105 GiB resident in 25 minutes, with buffers of 256 MiB.

**Method.** A sixth of the full shape on a virtual machine of 8 cores: 25 storage nodes with the full shape's load each, 14 log
nodes, 3 gateways, two moves and five queries a second. Five groups of five storage nodes had different options in one run. Cores are
a group's thread times, scaled to 150 nodes. Memory is one node's resident MiB at the window's end. Each row is one run, so compare
within a table only. Groups with equal compiler options differed by up to 0.3 cores in C2 and 0.2 in the loop. The traffic is remote
write unless a table says otherwise. The tick was being rebuilt at the same time, so the loop's figure varies from table to table.

## The collector's cost was page faults

A node had 110 MiB of live heap and 500 MiB resident. G1 does not mark until 45% of the heap is old, and with a heap of 1.5 GiB every
promoted buffer page went to memory that had never been touched. On these machines that fault is dear: a pause that promoted 2 MiB took
12 to 20 ms, mostly as system time. G1 answered by shrinking the young generation to its least, which made more pauses.

Minutes 5 to 7, with the heap fixed at 1.5 GiB:

| Options | Pauses' CPU | Refinement | Median pause, ms | Resident |
| --- | --: | --: | --: | --: |
| 0.4.0's | 0.88 | 0.14 | 14 | 499 |
| One collector thread, not two | 0.47 | 0.13 | 14 | 499 |
| **One, and no refinement thread** | 0.45 | 0 | 13 | 494 |
| One, and promotion at the first collection | 0.46 | 0.12 | 16 | 530 |
| One, and at most 32 MiB young | 0.46 | 0.16 | 14 | 505 |

The second thread did not shorten a pause; it spun or faulted beside the first. Then the heap's size, with two threads, on a slower machine:

| Options | Loop | Pauses' CPU | Marking | Median pause, ms | Resident |
| --- | --: | --: | --: | --: | --: |
| 0.4.0's | 6.09 | 0.83 | 0 | 17 | 487 |
| Start at 64 MiB | 6.09 | 0.42 | under 0.03 | 8 | 419 |
| The same, with 15 to 40% free, and marking at 70% | 6.29 | 0.45 | 0.18 | 7 | 337 |
| The same, with 32 MiB young, trimming, and no huge pages | 6.83 | 0.35 | 0.16 | 7 | 288 |
| Fixed heap, marking at 12% | 6.21 | 0.32 | 0.23 | 5 | 402 |

Huge pages stay: they are worth 8% of the loop. A fixed young generation of 32 MiB made fewer pauses and cost about 30 MiB, and one of
64 MiB made pauses of 11 to 28 ms. Starting small is not enough by itself, because each marking enlarges the heap to keep 40% free.

### A timed sweep, or G1's own trigger

We expected G1's trigger to mark without end once the live data reached it, so we built a rival: a thread that asks for a concurrent
collection each minute (`484dc5d`, removed by `5a4c859`). All rows start at 64 MiB, with one thread and no refinement.

| Minutes | Sweep | Least free | Marking at | Pauses' CPU | Marking | Resident |
| --- | --- | --: | --- | --: | --: | --: |
| 5 to 7 | None | 40% | Adaptive | 0.28 | under 0.02 | 395 |
| 5 to 7 | 60 s | 40% | Adaptive | 0.18 | 0.09 | 368 |
| 5 to 7 | 30 s | 40% | Adaptive | 0.19 | 0.18 | 404 |
| 5 to 7 | 60 s | 10% | 85% | 0.19 | 0.10 | 312 |
| 8 to 12, another run | 60 s | 10% | 85% | 0.15 | 0.09 | 364 |
| 8 to 12 | **None** | **10%** | **85%** | 0.11 | 0.05 | 363 |
| 8 to 12 | None | 20% | 80% | 0.14 | 0.05 | 388 |
| 8 to 12 | None | 25% | 75% | 0.10 | 0.05 | 399 |
| 8 to 12 | None | 10% | Adaptive | 0.10 | 0.06 | 381 |

The gain was all from the free share, so the sweep went. Marking does not run without end, because each cycle waits for young
collections, and those come 5 s apart.

Three small things came with it:

- Marking without unloading classes took the remark pause from 12 to 20 ms to about 1.
- Trimming the C library's heap every 30 s gives back about 20 MiB of the compiler's scratch memory, for 0.02 cores.
- The thread that frees idle locks woke four times a second, for 0.03 cores. It now wakes once a minute.

Only `up` uses the small heap, and only with more storage nodes than cores. A node that is started alone still touches its whole
heap at start, and so has no such faults, and no saving. Gateways keep their options: one with the small heap grew to 1.5 GiB anyway.

## Compilers

A storage JVM makes about 1,100 C2 compilations in its first seven minutes, at about 10 ms each. Counters never decay, so a method that
runs 14 times a second is compiled in minute 6. Lower thresholds only trade those methods for rarer ones. What helps is a cheaper compilation.

Loop and C2, in cores. Each block is one run.

| Options | First minute | Minutes 5 to 7 |
| --- | --- | --- |
| The JVM's defaults | 6.04, 9.00 | 5.40, 0.78 |
| No uncommon traps | 6.04, 8.74 | 5.63, 0.73 |
| Less inlining: `FreqInlineSize=100`, `InlineSmallCode=1000` | 6.14, 4.33 | 5.64, 0.47 |
| No unrolling, peeling or vectors | 6.21, 9.04 | 5.35, 0.64 |
| All three | 6.45, 4.45 | 5.86, 0.41 |
| | | |
| The JVM's defaults | 6.48, 9.57 | 5.26, 0.58 |
| All three, and thresholds a fifth as high | 4.96, 7.28 | 5.57, 0.57 |
| All three, with half that inlining | 6.92, 3.46 | 6.26, 0.24 |
| C2's thresholds five times as high | 7.28, 8.07 | 6.01, 1.13 |
| | | |
| The JVM's defaults | 6.42, 9.62 | 4.96, 0.74 |
| `InlineSmallCode=1000` | 6.87, 7.05 | 5.13, 0.47 |
| `InlineSmallCode=500` | 6.47, 5.00 | 5.18, 0.46 |
| `MaxInlineLevel=6` | 6.77, 9.33 | 5.22, 0.66 |

With the new tick, which runs less code more rarely, less inlining no longer showed in the loop:

| Options | Minutes 0 to 3 | Minutes 5 to 8 |
| --- | --- | --- |
| The JVM's defaults | 5.40, 7.39 | 4.12, 1.24 |
| `Tier4BackEdgeThreshold=400000` | 5.58, 6.43 | 3.98, 0.64 |
| **That and `InlineSmallCode=1000`** | 5.26, 4.52 | 3.98, 0.52 |
| Both, and loops hardly counted at all | 5.45, 4.64 | 4.00, 0.85 |
| Both, and `FreqInlineSize=150` | 5.48, 3.57 | 4.14, 0.57 |

The first of the two stops C2 from compiling a flush's loops once for entry in mid-loop, and again as a whole method. We then tried to get
the once-a-tick methods over with sooner. Two runs, with the groups in different places:

| Options | Minutes 0 to 2 | Minutes 4 to 7 |
| --- | --- | --- |
| The JVM's defaults | 6.02, 5.86 and 6.25, 6.29 | 4.83, 1.82 and 4.64, 1.63 |
| **The two above** | 6.05, 4.35 and 6.21, 4.18 | 4.79, 0.73 and 4.57, 0.70 |
| And C2 at 1,500 calls, not 5,000 | 5.34, 5.44 and 5.60, 5.02 | 4.69, 1.23 and 4.58, 1.18 |
| And that with `FreqInlineSize=150` | 5.30, 4.35 and 5.33, 4.18 | 4.77, 0.96 and 4.67, 0.82 |
| And C2 at 600 calls | 4.95, 6.64 | 4.63, 1.43 |

C1 stayed at 0.2 to 0.26 under every option.

### The ahead-of-time cache

It was trained on a storage node that ran 150 s of remote write with short ticks, moves, queries, flushes and compactions, and took 44 MB.

| Loop, C2 and C1 | First minute | Minutes 1 to 3 | Minutes 5 to 7 | Resident |
| --- | --- | --- | --- | --: |
| No cache | 6.39, 8.40, 1.26 | 5.13, 3.66, 0.41 | 5.11, 0.75, 0.22 | 414 |
| Classes only | 6.39, 8.74, 1.27 | 5.13, 3.80, 0.42 | 4.97, 0.75, 0.22 | 413 |
| Classes and profiles | 4.81, 9.32, 0.83 | 4.77, 3.47, 0.37 | 5.05, 0.92, 0.20 | 417 |

It takes a quarter off the first minute's loop, and nothing later. It holds no compiled code, and it would need a cluster under load
at every build, for each JDK. It was left out. Its effect on the time to start was not measured.

## Applying rows, and flushes

Applying a remote-write row costs about 150 ns on the loop, spread evenly over decoding, two look-ups and the append. The figures in
nanoseconds are from `buffers-and-files --regions 80 --series 200000 --buffer-mib 100 --remote-write --batch 600`, with the
variants side by side on a busy machine. Only the last was committed; the others were a few lines each.

| Change | Apply | Flush | The cluster's loops, against 3.37 |
| --- | --- | --- | --: |
| Varints without a branch, and short values copied as one word | 94, 94 against 92, 93 | | |
| An inbox of half the table, not an eighth | 80 against 98 | 96 against 94 | 3.30 |
| An inbox of at least 128 KiB (64 KiB in the cluster) | 92 against 98 | 93 against 94 | 3.34 |
| No loading until 1 MiB, a read or the flush | 76 against 98 | 87 against 94 | 3.25 |
| **Two passes over the rows in place of a list of arrivals** (`0b2a7e2`) | | 85, 90 against 87, 88 | |

Loading late gains about 0.1 to 0.2 cores, and that version saved no memory. It would also move the work to the first query of each
region, and let one query of the whole fleet multiply a node's buffers past their budget. The last row gains no time, but the list was 7% of a node's garbage.

A row's header is still 16 bytes, and a key is still held by both the numbers and the buffer. Buffers fill to their budget whatever a
row takes, so smaller rows would mean fewer flushes, and not less memory.

## A busy node

`up`'s default cluster, with 24 regions and 3M series, flat out on 8 cores for 20 s after 25 s of warm-up. The new options and the old
ones took turns on one build, with heaps touched in advance. Rates are M points a second.

| Traffic | New options | Old options | M per CPU-second, new and old |
| --- | --- | --- | --- |
| Remote write, as it stands | 2.02, 2.37, 2.05, 2.14, 1.89, 1.96 | 2.22, 2.43, 2.25, 1.76, 2.04, 1.76 | 0.55, 0.54 |
| Remote write, earlier, with no refinement in any role | 1.67, 1.80, 1.71 | 1.94, 1.92, 1.66 | 0.55, 0.56 |
| Grouped lines, with no refinement in any role | 13.8, 10.8, 11.6 | 14.9, 10.9, 12.2 | 3.64, 3.78 |

After two pairs of the second row, the other roles got their refinement back (`9cb0ba3`). That may have been noise. The last row is 5%
down, with a spread of 30%, and was not run again.

The small heap is bad for a busy node. With it in every role, and the timed sweep, grouped lines ran at 7.8 and 7.9M/s against 12.3 and
10.6, and held more memory. Hence the rule about cores. With `AlwaysPreTouch` it also paused for up to 2 s as it grew, so that option turns it off.

## Where it stands

Storage nodes under remote write, in cores at 150 nodes. The first row is minutes 5 to 7 and the second 4 to 7, on one slow machine.

| | C2 | C1 | Pauses, marking and refinement | Resident |
| --- | --- | --- | --- | --- |
| 0.4.0's options and tick | 1.10 | 0.25 | 0.98 | 487 |
| Now, two runs | 0.73, 0.70 | 0.26, 0.24 | 0.26, 0.29 | 318, 326 |

The new tick makes less garbage, which is part of that gain. It also put more of the compiling into those minutes: 1.6 to 1.8 cores with the old options.
With flushes at 0.15 and applying rows at about 0.5, the sum is near 1.9 cores, where the aim was 1.2.

Under grouped lines a storage node held 204 MiB at minute 4, 265 at minute 15 and 300 at minute 25, and a log node 284. With 0.4.0's
options it held 420 at minute 14. By arithmetic the full shape is then 49 to 53 GiB at minute 25, depending on its gateways. It was still growing. The whole then ran for 25 minutes at 4995bbb: 42 GiB in minute 9, 47 in minute 17 and 49 in minute 25, with a peak of 50.

## Wrong guesses

- **That copying buffers through survivor spaces was the cost.** It is under 1 MB a second. Promoting at once gained nothing.
- **That the ahead-of-time cache would save memory.** Resident sizes did not move, though they count its shared pages in each process.
- **That a first set of flat-out runs compared anything.** A file of options left by an earlier run overrode every variant, and equal
  settings gave 9 to 15M points/s. Those runs were thrown away.
