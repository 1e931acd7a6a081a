# The road of the write path's speed

Every process was profiled at once with async-profiler, under 3M series and a move a second. Unless said
otherwise a figure is one short run on a shared machine with other work on it, good for choosing the next
step and no more. [Parsing](parsing.md), [packing](row-format.md) and [fan-out](fan-out.md) have entries of their own.

## Ticks cost more than rows

The first cluster made 1.85M points per CPU-second at 5M points/s. Parsing was under a tenth of that CPU. The log nodes
led, in sends, wake-ups and syncs.

The gateway paused after a tick in proportion to its frames and parts, on the theory that cost follows those. With
48 regions that allowed 460 ticks a second, and each set off a chain of sends and syncs on six other processes whatever
it carried. Pausing a full 10 ms whenever writes overlap gave 2.54M, and raised the median wait from 11 to 17 ms. A lone
sender still goes at once.

Between 5M and 11.5M points/s, each further row cost about 1.25 µs over all processes. The rest was
fixed, so the figure rises with load: 4.2M at 11.5M points/s.

Direct I/O and recycled files cut the CPU of a 256 KiB write and sync only from 328 to 216 µs in a small test. Fewer
syncs mattered more than cheaper ones.

## The collector

The p99 wait was about 120 ms at any load. Safepoint logs showed young collections of 60 to 200 ms that fell
to a few milliseconds once the old generation had stopped growing. Six settings ran once each on a machine of their own, at 10M
points/s, though its host was contended:

| Setting | Longest pause on each storage node, ms | p99 wait, ms | M points per CPU-second |
| --- | --- | --: | --: |
| Serial | 104 to 163 | 235 | 2.61 |
| Serial, 24 MB young generation | 33 to 39 | 382 | 2.53 |
| The same, heap touched at start | 14 to 16 | 309 | 2.68 |
| Serial, heap touched at start | 10 to 12 | 82 | 3.09 |
| G1 | 14 to 24 | 84 | 3.20 |
| ZGC | 2 to 5 | 205 | 2.78 |

So the pauses were page faults, not copying. G1 won because it needs no touching at start, which made every
process's whole heap resident. It only eases the faults: they still show while a large heap first fills. Huge pages
alone changed nothing (3.75M against 3.81M).

## Cache misses in the gateway's loop

The loop gathered each region's rows from requests that other cores had written, and about a fifth of the gateway's
CPU went to those misses. Rows are now grouped by region on the parser's core, and the loop reads them in order. Gathering
fell to 5% of the profile, and the grouping added 2%. Admission became simpler too, since a request now knows its bytes for each region.

## Where it stopped

At 12.6M points/s and 4.4M per CPU-second the profile is flat, with a third each in the gateway, the storage nodes and the log.

- The JIT still took 6 to 8% of each process 45 to 60 s after start. Code that runs once a tick probably reaches its
  thresholds only after a minute or two, so short runs understate a node that has been up for long.
- With 32 connections a closed loop is bound by the tick, not by CPU.
- With one line a request, 59% of the gateway's CPU is the kernel sending answers. Nothing was done about it.
- Shuffled remote write has one point a row, so it costs about eight times as much a point. Half of that is on the storage nodes, finding
  and flushing series.
- Wide rows and one-field rows were timed in the parser alone (14 and 108 ns a point), and back-fill was not profiled.

[The slowest shapes](ingest-shapes.md) and [measuring the table](measuring-the-table.md) carry on from here.

## Short of twice QuestDB without sync

Over runs long enough to compact, the lead with 1,000 lines a request is 1.8 to 2.0 in two sittings. The 2.3 that we first
published came from runs of 12 s. A profile at 8M shuffled points/s (e2ae2fe, after 60 s, on a busy machine) has no single cost left to remove:

| Role | Share of the CPU | Its largest parts |
| --- | --: | --- |
| Storage | 41% | The compiler 15% and the flush threads 17%; no method of ours over 4% |
| Gateway | 32% | Socket calls and waits about a quarter; no method of ours over 6% |
| Log | 25% | On a follower, syncs 17% and writes 12%; on the leader, sending 20% |

The log's quarter is the price of three synced copies, which that peer does not pay.
