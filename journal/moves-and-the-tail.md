# What moves cost other writes

## The problem

In [the national day's second run](national-day.md#the-second-run) the writes' p99 was 167 ms with ten moves a second, and 83 without. A shuffled write waits for all of its regions, so it meets every move.

**The pause is not what doubled it.** A claim took 8 ms at the median on those machines, and 32 at the p99. On one machine, with 40 regions at their full load, ticks of 30 ms and six cores,
eight more moves a second raised the p99 from between 41 and 46 ms to between 44 and 48. The two spans of the second run also differed in load: the store was two thirds busy in the first, and an echo's p99 was 16 ms against 8.

What a move does cost is about 130 ms of its target's loop, which takes all of that node's writes.

| Work, from that run's profile | ms a move | Now |
| --- | --: | --- |
| Six gateways each define the region's 16,000 keys again | 52 | The same. It is spread over many ticks |
| The replay, in pages of 5 ms | 42 | Other threads load the rows (559d1385) |
| Hashing the keys for each gateway's copy of the summary | about 35 | The summary is sent as it stands (97b04027). Not timed by itself |

## What was tried

These had ten moves a second on that slice. Each figure is one run's p99 for remote write, as the median of periods of 5 s. The host was busy with other work, so the echo is beside it.

| | Without | With | Echo's p99, without; with |
| --- | --- | --- | --- |
| Pages of 64 KiB, and batching again as soon as a fence explains a spill (d150372e) | 50, 47, 45 | 45, 52, 47 | 1.4 to 1.9; 1.6 and 2.2 in the first two |
| Loading off the loop | The same runs | 69, 54, 56 | 1.4 to 1.9; 3.8 to 4.0 |
| The same, with larger buffers | 87, 56, 69 | 68, 86, 49 | 3.6 to 4.7; 2.3 to 2.9 |

The first gained nothing, and was removed. **The second has no measured gain for the writes' tail either.** Its runs did not alternate, and the host's load moved them more than the code did.

It stays for failovers. It took the three loops from 0.5 cores to 0.3. When two of the three nodes were killed, the longest rule took 1.7, 1.3 and 1.6 s, against 4.2, 3.4 and 1.5 s on a somewhat busier host.
The loop copies a page's rows into the buffer's inbox, and another thread loads them as any reader would. The budget hears late of that memory, so a node does it for four pages at most, and only while it has plenty of room.

Two more were argued and not built. Timing the claim to fall between two ticks fails just when the old leader is late, which is the tail. Telling gateways before the claim commits would make a hint a guess, [which it must not be](moves-without-step-down.md).
