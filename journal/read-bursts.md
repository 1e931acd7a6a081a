# How a burst of reads held up writes

## The problem

In the seconds of Tidewire's day that have a rule or a board of the whole fleet, writes' p99 rose from 90 to 600 ms, and a site's rule's from 30 to 300 ms.
Scan threads already ran at nice 10. Such a read wakes up to three of them in each of 150 processes, on 32 cores.

## The route

A slice with 21 storage nodes ran on six cores, generator included (`tools/bench/day LAUNCHER 0.14 --warmup 100s --duration 60s`). For 55 s, a script read each loop thread's `wchan` every 3 ms,
and the JVMs logged their safepoints. The guess had been that loops wait for cores. But of their 31 stalls over 100 ms, only four were that. In the other 27 the loop was asleep:

- **15 were pauses of the JVM,** and in ten of those it took over 100 ms just to stop the threads. A scan thread that has lost its core must get one back before it can stop, and at nice 10 it is last in line.
- **The rest were locks.** The one that a scan holds for long is that of a buffer's inbox, while it loads the newest rows.

So the low priority that was to protect writes was passed on to them. A site's rule suffered from it directly, since its thread had the same priority as the fleet's scans, and the same two places in the lane.

## Options

A C program had 48 spinning threads and 20 that sleep and work as loops do, on four cores under Linux 7.3. Each row is one run of 3 s.

| The spinning threads | Mean and longest wait until one can stop, ms | A loop's turn, mean and longest |
| --- | --- | --- |
| Nice 0 | 25, 132 | 3.2, 48 |
| Nice 10, in two runs | 27, 298; 17, 132 | 1.5, 26; 0.9, 8 |
| Nice 10, and a kernel slice of 0.5 ms by `sched_setattr` | 14, 142 | 1.6, 22 |
| Nice 0, and a yield every 0.5 ms | 0.0, 13 | 0.9, 30 |
| Nice 10, and a yield every 0.5 ms, in two runs | 0.1, 29; 0.1, 25 | 0.8, 6; 0.5, 2 |
| **Nice 10, and a yield every 1 ms** | 0.4, 63 | 1.0, 7 |

A thread that yields is in native code and holds no lock, so nothing waits for it. This kernel charges it for the rest of its slice, so yielding more often also lowers its share of a busy core.
Older kernels treat a yield differently, and were not tried.

Having gateways ask only a few nodes at a time was not built. It would slow every wide read on separate machines, to help only where nodes share one.

## What changed

- Scans yield between series.
- If a reader has the inbox's lock, the writer lets the inbox grow, up to 2 MiB, and does not wait. It still waits when it freezes the buffer.
- A rule's scan of one or two regions has a lane of its own, at normal priority.
- A sender's reads that name a site count as another sender's. On the national day, one busy site's panel had queued for 35 s behind scans of the fleet.

One run each, with a profiler attached for half of the time. The last three changes were not timed apart from the first. The last column also has half an hour's changes to the write path.

| | Before (2b7183d9) | [Cheaper scans](fresh-reads.md) (873dc5b2) | And these (a draft of 212d59ea) |
| --- | --: | --: | --: |
| A loop is blocked for over 50 ms, times | 73 | 39 | 6 |
| A loop runs or waits for a core for over 50 ms | 102 | 56 | 21 |
| Milliseconds spent stopping threads, in all | 3,782 | 2,315 | 397 |
| Writes' p99: lines; gzip; remote write, ms | 157; 259; 229 | 116; 202; 160 | 66; 109; 99 |
| A site's rule, p99 | 166 | 98 | 45 |
| A whole board, p99 | 859 | 412 | 971 |
| A board of the fleet, median | 1,448 | 654 | 1,100 |

Boards paid for it. That draft yielded every 0.5 ms, and a slice kept its place in the lane until it had run for 4 ms. Scans now yield half as often, and the time of a yield counts against the slice.
With that (4769d466), a board's p99 was 487 ms, the fleet's median 404 ms and a site's rule's p99 26 ms. Loops were blocked for over 50 ms nine times.
Writes' p99 were 62, 134 and 78 ms, so the bursts of gzip still miss 100 ms.
