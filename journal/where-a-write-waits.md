# Where a write waits

## The problem

At the full shape, remote write's p99 was 107 to 153 ms against an aim of 80. A tick of 40 ms explained a mean of 20, and [the rest had never been timed](flat-ticks.md#the-tail).
A default cluster also stopped at 3.3M samples a second with most cores idle. Its 32 senders wait for their answers, so that too is a matter of waits.

## Method

A temporary build noted the machine's monotonic clock at twenty points in gateways, storage nodes and log nodes, into mapped files. A shuffled request needs every node, so
each stage of a cut is timed to the *last* node that passes it. All runs shared the machine with other work, which lengthens their waits. Each figure is one run.

## The stages

Remote write with moves, in mean ms. Both runs of the full shape had [packing on the parsing threads](packing-on-parsers.md). The second is the mean of the experiment below, so half of it had the old timers.

| | 26 nodes, one gateway | The full shape | The same, later |
| --- | --: | --: | --: |
| Parsing and packing | 1.0 | 2.0 | 1.4 |
| Until the tick, once parsed | 15.1 | 19.0 | 13.9 |
| Admitting, sorting and writing frames | 1.3 | 9.4 | 5.8 |
| Waiting for the wave's moment | 0.5 | 4.6 | 1.8 |
| Sending | 1.5 | 8.6 | 5.5 |
| Until the last storage node has its frame | 2.9 | 6.3 | 4.9 |
| Until the last has appended | 0.4 | 6.3 | 5.5 |
| Until the log has read the last batch | 1.8 | 5.1 | 3.2 |
| Until it finds that the burst is over | 2.1 | 6.0 | 3.8 |
| Until the last leader has synced | 1.1 | 4.7 | 2.9 |
| Followers' syncs, and receipts | 4.2 | 18.0 | 7.7 |
| Writing the answer | 3.3 | 5.3 | 1.4 |
| **A sender's p50; p99** | 42; 66 | 107; 225 | 67; 142 |

The work on the path is small: 0.1 ms for a frame, 0.3 ms for a leader's entries and 0.9 ms for a sync. The rest is timers, waits for a core, and the slowest of 150 nodes.

**Collections set the tail.** In the later run storage nodes paused 61 times a second in all, so each tick met about two pauses. The longest near a request was a mean of 16 ms. Gateways' pauses marked the slowest
requests most: 22 ms near those, against 6 near any. [The JVM's options](jvm-footprint.md) were changed after these runs. One cut in eight also had a resend, for a move, and took 17 ms longer.

## What was changed

| Wait | Cause | Change |
| --- | --- | --- |
| 3 ms for an answer | It ended an HTTP thread's nap, and the thread then first parsed all that had gathered | Answers are written within the nap, and between requests |
| 4 ms for a follower | A node that leads some topics and follows others syncs three times a tick, and only two fitted the interval | Three syncs may be saved up, and the interval is 2 ms |
| 4 ms before a leader's sync | It napped for 2 ms until a nap brought nothing | The shorter interval halves the naps |
| 6 ms for a late gateway | A node took its frame for the first of a tick, and waited for the others | What counts as one tick grows with the period. Found by reading, and not measured |
| 2 ms for a busy node's append | Frames were cut off by their size with keys, and the second was paced | They are filled by their packed size, and the pace is 1 ms |
| Stalls of 30 ms on a busy node | It applied 2 MiB of commits at once, and loaded 1 MiB for each region | It asks to hear of each 96 KiB, and loads 128 KiB |

## Five choices in one run

Two runs differ by more than most timers matter. So one cluster of the full shape switched five choices every 2 s, in a half-factorial design, for 33 periods. The effects are from a linear fit.

| | A cut's median wait, ms | Cores of storage loops | Of the log's loops and journals | Verdict |
| --- | --: | --: | --: | --- |
| None | 37.7 | 4.71 | 1.62 | |
| The log's shorter timers | −7.8 | +0.04 | +0.07 | Kept |
| No waves: pack at the tick, and send when done | +5.2 | +0.93 | +0.27 | Waves stay |
| Ticks of 30 ms in place of 40 | +6.2 | +0.68 | +0.20 | 40 stays: a tick's mean wait falls by only 5 |
| Busy loops never nap for 1 ms | −1.1 | −0.24 | −0.09 | No clear effect |
| A finished sync ends the loop's nap | +2.5 | −0.28 | −0.06 | No clear effect |
| Standard error | 3.5 | 0.23 | 0.07 | |

## Longer ticks for clusters of middle size

Twelve nodes with 960 regions had ticks of 10 ms. They ran a quarter of Tidewire's day on six cores:

| Tick | Cores: gateways + log + storage | M points per CPU-second | Remote write's p50; p99, ms |
| --- | --- | --: | --- |
| 10 ms | 0.9 + 0.6 + 1.7 | 0.36 | 21; 123 |
| 30 ms | 0.7 + 0.4 + 1.3 | 0.48 | 29; 116 |

So the period now grows much sooner. The price falls on a few senders that each wait for their answer, and get fewer turns. To limit it, a lone sender still goes at once at this size, and full ticks are halved at any size.

## The top rate

A default cluster on 24 cores took remote write of 3M series, for 10 or 15 s after 25.

| | Senders | M samples/s | p99, ms | M per CPU-second |
| --- | --: | --: | --: | --: |
| With packing on the parsing threads alone | 32 | 3.4 | 62 | 0.78 |
| With the log's timers, fuller frames and shorter stalls | 32 | 5.7 | 21 | 0.72 |
| With the quicker parser, the shorter pace and a third halving of the tick (97cc6dff) | 32 | 6.2 | 19 | 0.80 |
| The same | 256 | 10.8 | 157 | 0.97 |
| VictoriaMetrics 1.79.5, after 40 s | 32 | 5.9 | 62 | 0.27 |

With 32 senders the limit is still a request's 10 ms, of which 6.6 pass between its tick and its receipts. With 256 it is the busiest storage node's loop: frames wait 25 ms for it, and over half of
its time goes on loading rows into buffers. The gateway's loop is then a fifth busy, and the log's three loops 0.4 cores together. Loading on another thread was not built.

## A restart, and many gateways

These ran on four cores, in turn with 0.6.0. Neither was run at the full shape.

| | 0.6.0 | 97cc6dff |
| --- | --- | --- |
| The only gateway is killed and started at 0.7M samples/s (`tools/bench/gateway-restart`): the longest wait, s | 2.5, 2.4 | 3.0, 2.2 |
| 12 gateways and 6 storage nodes at 0.3M/s: M samples per CPU-second | 0.14 | 0.20 |
| Their p99, ms | 84 | 17 |
| The 12 gateways' resident GiB | 4.0 | 6.8 |

**A restart is no quicker than it was.** One second is the JVM's start. In the rest, code that is not yet compiled works off the backlog. Four compiler threads in place of two showed no clear gain:
4.1 and 6.3 s against 4.0 and 8.3, in runs that the machine slowed even before the kill. The memory is most likely the gateways' larger young generation, which halves the number of their pauses.

## Wrong guesses

- **That quicker packing would make waves needless.** We meant to delete them. They save 1.2 cores.
- **That a shorter tick shortens the wait.** On a crowded machine its cost takes back all that it gives.
- **That the gateway's loop capped a default cluster.** Freeing it left the rate at 3.4M. No thread was half busy.
