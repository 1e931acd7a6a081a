# Live writes before back-fill

Its results and what it leaves are superseded by [Back-fill at five times the peak](five-times-the-peak.md).

## Problem

After an outage every sender replays its backlog. 0.6.0 refused bodies before it had read a timestamp, and admitted writes by arrival and size. Under five times the peak in back-fill, it stored 36% of large live
writes on a slow log, and 53% on a slow store. The aim is 99% with a p99 of 1 s, at over 80% of the peak's goodput, with no setting.

All figures come from `tools/bench/back-fill`. **Each is one run on a very busy machine**, on cores of its own unless marked *shared*. Waits are those of large live writes.

## Telling them apart

| Option | Verdict |
| --- | --- |
| By token or address | It needs a setting, and one agent sends both kinds |
| After parsing | Exact, but parsing is what a gateway is short of |
| The real parsers on a body's start | OTLP and long JSON lines cannot be cut |
| **A sample of timestamps** | Chosen: `BodyFormat` before parsing, and 16 rows after it |

The first three were not built. A look at a compressed body first cost up to a tenth of a parse, so a gateway looks only while something waits, and only once in 10 ms until it has met back-fill.

A streaming Snappy decoder took 20 µs for remote write, and 179 µs to pass 1,000 symbols of version 2.0. A flood of those then spent nearly as long on looks as on parsing. Cutting the block for the usual decoder takes 3 and 61 µs.

Five minutes is the default lookback: an alert would not see an older point. After a shorter outage the backlog counts as live.

The verdict only orders writes that wait at the same time, for which no order is promised. No deadline changed, so a write that was given up still cannot land after a correction.

## One mechanism for each shortage (8927f19f)

**The parsers** have two queues. **A write buffer** keeps its last 15% for live writes. The node says so in `Room`, in a field that 0.6.0 skips. It keeps no more than flushes under way will free, or back-fill could wait for ever.

**The log** cannot let one entry pass another, so the queue must stay in the gateway. Back-fill has a window of what was answered in the last 200 ms, which by Little's law settles where answers take that long. Three mistakes came first:

- Answers come in lumps, and each lump made room for itself and one write more, however late it was. A simulated live write waited 925 ms. Late answers now count for less, and it waits under 600.
- A smallest window for each node adds up to over a second on 150 nodes. So the gateway has one of its own too. This came from arithmetic, and no run of that size has checked it.
- Back-fill's ninth was earned in advance, so any small live write paid for a large request. It is now earned only while back-fill waits.

We also weighed pacing only while live writes have lately been seen. That would leave a lone import untouched. But meters report on the clock after minutes of silence, and would meet a full queue.

## Reading what is refused

That was enough for buffers and the log, but not for CPU. The HTTP threads were full of bodies that they would refuse. With the whole cluster on two cores:

| Change, added in turn | Lines: p50, ms | p99 | Goodput | Remote write: stored | p99 | Goodput |
| --- | --: | --: | --: | --: | --: | --: |
| 0.6.0 | 1,841 | 3,682 | 94% | | | |
| Two queues, the window and the reserve | 616 | 2,937 | 93% | | | |
| A refusal is held back for seconds (two runs) | 158, 148 | 2,895, 1,642 | 82%, 90% | | | |
| Back-fill's connections have their own threads (65922dda) | 122 | 2,802 | 77% | 98% | 1,158 | 71% |
| A crowd is refused at its first bytes, refusals are held a second longer, and the queue is shorter (79fca484) | 109 | 1,277 | 109% | 100% | 70 | 84% |

Other work on the write path landed between these rows. The threads of their own showed little by themselves. They stay for crowds that slow refusals do not thin enough, though no run was that large.

We had guessed that the long waits were rounds of reading. A trace by second put nearly all of them in a flood's first seconds. Two thousand new connections each began a body, the gateway buffered them all in fresh pages of heap, and
`BodyBudget` refused live writes for lack of room.

The first version judged every body at its first 2 KiB. Beside 2,000 slow clients it then refused a prompt sender's late batch, in half the runs of `SlowClientsTest`. Only a body of over 32 KiB that has not arrived whole is judged now. The test then passed eight times of eight. The table predates that change. One run of remote write after it, on shared cores, had a p99 of 1,482 ms and 78% goodput.

## A shorter window lost

| Window; slow log, shared | p50, ms | Goodput of lines |
| --- | --- | --- |
| 200 ms, five runs | 167 to 211 | 69, 73, 75, 87, 92% |
| 110 ms | 106 | 63% |

At 200 ms the queue makes a log leader's pings late, and the controller sets it aside, in one run every 4 s. Goodput falls to a third for some seconds at a time, which we put down to that. At 110 ms it was steady but low.
[The controller's excuse](starved-log.md) does not apply, since the queue fits in the sockets and no link looks busy. Having a leader report entries that stay uncommitted for a tick did not help, probably because the queue is before it.

## Each shortage and protocol

These were recorded at aa10993e. Back-fill is offered at five times the peak for 30 s, over up to 2,000 connections. Live writers share its address and do not retry. The table shows those that send 10,000 points a request.
The aims are 99% stored, a p99 of 1 s, and 80% of the peak's goodput, and the figures in bold miss them. Each is one run on a very busy machine, where the peak itself varies by a third. Most predate the last two changes that the journal describes.

| What is short | Protocol | Sent, times the peak | Live writes stored | p99, s | Goodput | 0.6.0: stored, and p99 |
| --- | --- | --: | --: | --: | --: | --- |
| CPU: all nodes on two cores | Lines | 1.4 | 100% | **1.3** | 109% | 100%, 3.7 s |
| | Remote write, two runs | 1.6 | 100% | 0.07, **1.5** | 84%, **78%** | |
| CPU: a gateway on one core | Lines | 1.3 | 100% | **1.1** | 105% | 100%, 5.4 s |
| | Lines, gzip | 1.4 | 100% | 0.3 | 113% | |
| | OTLP, three runs | 1.4 to 4.2 | 99.3 to 100% | 0.4 to **3.4** | **47 to 68%** | |
| | JSON lines | 2.9 | 100% | 0.7 | **43%** | |
| | Remote write 2.0 | 2.0 | **97%** | **4.5** | **42%** | |
| Write buffers | Lines | 3.1 | 100% | 0.35 | 106% | 53%, 9.2 s |
| Log links of 30 Mbit/s | Lines, two runs | 3.9 | 100% | 0.5, 0.6 | **69%, 73%** | 36%, 17 s |
| | Remote write | 2.4 | 100% | **2.7** | **61%** | |
| | Lines, 25 to a request | 0.4 | **97%** | **3.2** | **45%** | |

Less is sent than is offered, since a connection waits for its refusal.

## What is left

- The first two seconds of a sudden flood still cost plain lines over 1 s.
- On a gateway of one core, goodput was 47 to 68% for OTLP and 43% for JSON lines. Two of OTLP's three runs had a p99 of about 3 s. We did not find the cause. The compiler had a quarter of the gateway's time, and JSON ran on shared cores.
- Remote write 2.0 had 42% there, and 97% of large live writes were stored, on shared cores. It was not run again with the cheaper look.
- Goodput on a slow log is under 80% in half the runs. With requests of 25 lines it was 45%, and 97% of large live writes were stored, on shared cores.
- Slow refusals work because senders have a limited number of connections. Over 2,000, a fast cluster was sent under twice its peak, of the five times on offer. Reading five times the peak of plain lines would by itself take more than a fifth of the CPU.
- Behind a proxy that shares connections between senders, a live request may be read by back-fill's threads.

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

A trickle of small requests, such as corrections, passes like live writes.

The gateway judges by a sample, so a request that only begins with old points may wait as back-fill.

If live writes alone are too many, those of up to about 64 KiB go first. Larger ones wait unparsed, and get 503 after 2 s. So a backlog that is sent again and again costs little, and clears as soon as there is room.
