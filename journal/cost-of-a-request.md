# What a request costs a gateway

## The problem

The day sends 10,900 writes and 220 reads a second, over pooled connections that carry both. A connection needed 1,000 writes in a row to return to [the loops that batch](http-batching.md), so those did under a fifth of the work.
On 12 nodes, beside four stolen cores, gateways took 7.1 cores. Parsing and packing bodies was 2.8 of that, and the rest of HTTP about 2.6, or over 200 µs a request.

| Its largest parts | Cores |
| --- | --: |
| Sleeping and waking | 0.45 |
| The URL's parameters, and the labels that they give | 0.45 |
| Sending answers: the kernel; Netty | 0.28; 0.15 |
| Netty's decoder | 0.26 |
| Buffers for reads and bodies | 0.2 |
| Receiving, in the kernel | 0.15 |

None of that code is slow when it is warm. Each request met cold caches, so what counts is how much code and data it touches.

**The roofline** is one receive and one send. Here they take 8 and 17 µs, which on loopback includes the client's receiving. That is 0.27 cores for the day.

## Each change by itself

One gateway ran on four cores with its cluster and the generator, and switched between the variants every second, in random order, for about three minutes. Standard errors are 2 to 4 µs.
It had a whole gateway's share of the day's small requests, 3,000 a second, and about a tenth of the large ones. Ticks were 10 ms. Each row adds to the one above, but the last two each add to the fourth.

| | HTTP threads, µs a request | Their wake-ups a second | A pooled read's median, ms |
| --- | --: | --: | --: |
| No batching | 152 | 2,716 | 4.6 |
| Connections that mostly write are batched, with naps of 4 ms at most | 129 | 1,387 | 7.4 |
| A repeated URL is parsed once, and so are its labels | 123 | 1,370 | 7.5 |
| One read buffer for each loop | 121 | 1,391 | 7.4 |
| A body that came whole skips the budget and the pool | 118 | 1,451 | 6.8 |
| A 204 goes straight to the kernel | 115 | 1,427 | 6.8 |

The last was a prototype with a fixed text. What was kept encodes the answer's headers each time.
The gains of the read buffer and of whole bodies are within the error. They were kept because their frames left the profile, where they had 0.2 cores.

With 0.18 of the unchanged day, 2,000 requests a second, batching alone gained nothing: 0.512 cores against 0.511. The URL gained 7%. Two loops then had only four requests to a nap, on cores that seldom slept.

Whole builds took turns on 0.15 of the day, with all answers checked. The machine's speed drifted, so the generator's own CPU time is given as a yardstick.

| | Before | After |
| --- | --- | --- |
| HTTP threads, µs a request, with parsing | 302, 266, 233 | 245, 232, 224 |
| The same over the generator's cores | 461, 452, 450 | 413, 411, 411 |
| Telegraf's median; p99, ms | 27; 132, 25; 47, 23; 46 | 26; 50, 27; 172, 23; 45 |
| A site's rule, median, ms | 9, 6, 5 | 10, 9, 8 |

Each side had one run with a stall of a quarter of a second, which was not traced.

Flat out, 32 senders of lines reached 8.0, 7.2 and 7.5M points a second before, and 7.0, 6.9 and 8.4M after. A lone client's writes took 2.7 to 7.8 ms before and 3.8 to 5.7 after, and its reads 8 to 15 and 7 to 11.
Those runs followed the load on busy cores, and show no difference. A lone sender's ticks are not spaced, so its loop never naps.

What is left beside parsing is about 70 µs at that rate: 25 to receive and send, 25 to sleep and wake, 10 in Netty's decoder and 10 in our handlers.

## What was tried and dropped

These ran in the same way, as patches of a few lines, on 0.18 of the day.

| | Cores | A write's median, ms | A pooled read's |
| --- | --: | --: | --: |
| As kept, before the last two changes | 0.485 | 24.5 | 7.6 |
| Naps of up to 20 ms | 0.471 | 26.2 | 12.3 |
| No nap under 1 ms, even just before the tick | 0.495 | 24.7 | 7.5 |
| That, and one loop in place of two | 0.464 | 27.6 | 9.2 |
| That, with naps of 8 ms and no room for expected work | 0.441 | 29.8 | 13.6 |

A wake-up is worth about 30 µs. Fewer of them save at most a tenth of these threads, and each such saving is paid for in waits.

| Not built | Why not |
| --- | --- |
| One kind of thread for all connections | The two kinds cost nothing while one is idle. A client that only reads had a median of 4.5 to 5 ms in every variant, and would share the pooled reads' 7.5. Under overload `/ready` would queue behind parsing |
| Our own decoder | It could save about 8 µs, or 0.09 cores. Netty's has met the ways to smuggle a request. [A shortcut past it](#a-shortcut-for-plain-posts) came later |
| `io_uring` | It saves entering the kernel, and the time goes on TCP and on waking the client. Containers often forbid it, and [a request's age](age-of-a-request.md) needs epoll's sockets |
| A URL for each connection | Behind a proxy the next request is another agent's. So the server keeps 512 of them |

## A shortcut for plain posts

At full size Netty's decoder took 0.15 cores, and our handlers 0.3. So a read that is exactly one plain `POST` now skips the decoder and the body's buffer (ceefdd8f).
`PlainPosts` refuses nothing. Whatever is not just so goes to Netty, and a test compares the two on damaged, divided and nested requests.
Headers stay bytes until they are asked for, a 204 makes none of Netty's objects, and a URL's labels are encoded once.

Two gateways of one cluster, one of each build, took 3,000 requests of 25 lines a second each. These are three windows of one run, with the first changes to [parsing](cost-of-a-sample.md#a-second-round) too.

| µs a request | Before | After |
| --- | --- | --- |
| HTTP threads | 58, 59, 70 | 54, 55, 62 |
| Under the profiler: parsing and packing | 21 | 21 |
| The kernel | 41 | 41 |
| All else | 25 | 18 |

**What stands in the way is the kernel.** Over half of its share is the send, which on loopback includes waking the client. A quarter is sleeping and polling, and fewer naps are paid for in waits.
In the day's profiles on 12 nodes, all of HTTP beside parsing fell from about 1.2 cores to 0.85, with fewer wake-ups as the threads had less to do. Those are single runs, an hour apart.

Two small things had shown in that profile. A limit's setting was built for each request, and the library's histograms took 0.4 µs for each of a write's six phases. Both were mended, and not measured apart.

## Reads

They take 0.35 of the gateways' cores, and the profile is flat: gzip 0.075, numbers as text 0.03, parsing and planning 0.03, finding regions 0.02. Nothing was changed but [the wait for the lease](guards-off-the-path.md).

## Wrong guesses

- **That wake-ups were most of it.** The earlier trial had 143 µs against 95. Here batching took off 23.
- **That fewer loops are free.** With one loop half busy, answers and late requests wait behind large bodies.
