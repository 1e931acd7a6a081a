# What a message costs a storage node

## The problem

On the full day, storage loops took 4.6 to 6.3 cores, or about 1 µs a point. A node that runs flat out needs a tenth of that. We expected the rows to be the cost.
A profile of 2b7183d9 at the full shape said otherwise:

| Of 6.3 cores | |
| --- | --: |
| Netty's loop, pipeline and pool of buffers | 1.7 |
| The kernel: waking, receiving and sending | 1.1 |
| Our transport, the check of a peer's identity, and the codec | 0.8 |
| Taking parts | 0.8 |
| Applying them | 0.5 |
| Reads | 0.6 |
| Heartbeats and the review of memory | 0.3 |

A node handles about 200 messages a second in 110 to 150 wake-ups. Each JVM has its own copy of all compiled code, so 150 of them share nothing in the processor's caches.
A wake-up costs what it must fetch, and most of that is code and the small objects on its way. Two map look-ups and a lambda for each message took 0.15 cores.

**The floor** for this number of messages is the kernel's 1.0 core, and about 0.4 for the rows: 40,000 cache misses a second on each node at 35 ns when they overlap, and as much again to code and apply them.
Only fewer frames or fewer nodes would go below that.

## Method

Between runs a busy machine differs by more than most changes gain. So the storage nodes of one cluster ran different builds or options, three to five nodes each, under a slice of the day.
Figures are their threads' CPU time in about the third minute, scaled to 150 nodes. Each is one run, and equal groups differed by about 0.2 cores.

## Each change

| Change | Commit | Cores of the loops |
| --- | --- | --- |
| One buffer for all reads, and a turn's frames straight to the socket. A peer's identity is checked again only after news of one | d25c76a6 | 6.9 to 5.9 |
| Training that compiles the code of a message: see [the JVM](jit-and-heaps.md) | 5d390be9 | 5.9 to 5.1 |
| The codec without lambdas, field objects or maps; the loop's turn as a compiled method; plain counters; hot keys named only for a survey | 168dff89, aefc24b2 | 4.6 to 4.4, together and with some changes to reads. That is within the noise |
| A read applies the entries that the log has confirmed to it | 756a6457 | Not measured apart. Requests to hurry fell below 0.3 a second |
| The end of a turn without Netty's second queue; warming in short loops; no new thread while one is idle | 894a4ab5, d203c095, 435b31ed | Not measured apart |

At the full shape, 756a6457 took 5.5 cores in the same profile. Netty's buffers and pipeline had fallen from 1.0 to 0.4, and the check of identity from 0.15 to 0.01. The new coding of rows had added 0.2.

On a slice of 24 nodes, 36dd320d's loops took 2.7 cores, and its storage nodes 6.4 in all. That includes the changes to gateways, the log and reads, and a loop woke 65 times a second, against 145 in an earlier slice.

An idle node with 80 regions wakes nine times a second. In its second minute it took 3.0 ms of CPU a second, against 4.7 before. The loop's part was 1.9 and 3.0.

**Netty stays.** It still connects, encrypts, and queues whatever the kernel does not take at once. Only the common case passes its pool and pipeline by, and a TLS connection gains little.

**A read no longer asks the log twice.** The log holds back its answers to a leader for up to a second, so that entries are applied in bulk. A read brings the log's word on how far a region is committed,
and the leader then used to ask for those answers. That cost a round trip, and released every region's entries a few at a time. Now the leader takes that region's entries out of its unanswered batches.
It acknowledges nothing on a reader's word: gateways are told, and memory is freed, when the answer comes.

## What 0.6.0 lost

At the full shape, 0.6.0 did a sixth fewer remote-write points per CPU-second than 0.5.0. Both ran at once on the same six cores, with 21 storage nodes each, and did 0.294M and 0.273M.
So the slice did not show the loss: the compilers alone differed by 0.09 of its 1.5 cores, in 0.6.0's favour. Its profiles did show these additions:

| In 0.6.0 | Share of the cluster |
| --- | --: |
| The log's background reads, and its flushes | 2.1% |
| The log's loop, spread over topics' state, their timers and the witnesses' answers | 1.1% |
| Probes of whether a series is new, which each started a thread | 0.9% |
| More code for the first compiler | 0.7% |
| The lease on settings, and a longer review of memory | 0.6% |

That is about a third of the sixth. 0.6.0 also has suspected nodes ping every log node each 15 ms. On a starved slice those pings and their answers were a fifth of a node's messages, and on a calm day they are next to none.
The rest is not explained, and the two were not profiled at the full shape.

## Wrong guesses

- **That look-ups in the table of series were the loss on 12 nodes.** They were 0.2 cores of it, while gateways spelled out the keys of wide rows. Noting changed times for the result cache was 0.1.
  Both are mostly gone. Scans took more there than the loops did.
- **That the optimizing compiler matters to this code.** With the first compiler alone the loop was only 14% slower, since most of it had never been optimized.
