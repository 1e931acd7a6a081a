# Regions with their topic's neighbours, or spread evenly

## The problem

A storage node sends one append to each topic that it has entries for, every few milliseconds. With
its 80 regions in one topic that is one stream; dealt out evenly it is one for every topic in the
cluster. Against that, a dead node's regions would all replay from one log leader. The starting design
expected bigger batches on one side and faster failover on the other.

## Both built

Commit 22a99f1 spreads (region *i* on node *i* mod *n*, and no preference later); 85f807c goes back to
runs of consecutive regions. Both had 24 storage and 6 log nodes, 12 topics, 1,920 regions and shuffled
writes, in alternating runs, three each.

The first comparison was on a quiet 32-core machine with the usual JVM options: 1.5M points/s, 18 s of
warm-up, 10 s measured, then one storage node killed with -9.

| | Spread | Neighbours |
| --- | --- | --- |
| Points per CPU-second | 331k, 339k, 343k | 335k, 376k, 320k |
| Log nodes' CPU, s | 21.7, 19.6, 18.8 | 15.2, 14.8, 15.9 |
| Storage nodes' CPU, s | 18.7, 19.6, 20.1 | 25.3, 21.1, 26.6 |
| p99 wait, ms | 88, 51, 41 | 40, 36, 40 |
| Longest wait in the run with the kill, ms | 152, 204, 160 | 148, 163, 166 |

The totals did not differ, and storage nodes were dearer with neighbours, which made no sense. Our guess
was that 30 JVMs were still compiling after 18 s. We did not confirm that with a profile. We ran again with
`--small`, which has no optimising compiler, at 500,000 points/s for 15 s after 15 s of warm-up, on a busy
shared machine, and counted messages too.

| | Spread | Neighbours |
| --- | --- | --- |
| Messages sent by storage nodes | 257k, 254k, 198k | 39k, 39k, 39k |
| Messages sent by log nodes | 260k, 248k, 197k | 56k, 56k, 58k |
| Points per CPU-second | 168k, 202k, 192k | 262k, 246k, 249k |

## The choice

Neighbours. Storage nodes send a sixth of the messages at 12 topics, and the gap grows with the number of
topics. The expected price did not show: a new leader takes writes before it replays, so where the backlog
lies does not matter to writers. We did not measure how long reads wait after a failover, where spreading
may well win, nor with buffers of gigabytes.

## Keeping it that way

A first placement does not last when regions move all day. In simulation (40 nodes, 16 topics, 3,200
regions, 2,400 moves to random nodes in 15 minutes) a node ended up writing 15.1 of the 16 topics. So the
balancer regroups when load is even.

| Rule | Topics a node | Moves in all |
| --- | --: | --: |
| No regrouping | 15.1 | 2,586 |
| Send away a node's rarest topics until it is within two of the fewest | 3.9 | 8,851 |
| The same, but only to nodes with at least 4, 8 or 16 of the topic | 3.9, 4.1, 4.3 | 8,267, 8,630, 7,892 |
| Only groups of up to 8 regions count as strays (kept) | 3.8 | 5,119 |

We first blamed the excess moves on strays hopping between small groups, which the third row disproved. The
cause was that fresh strays are in their cooldown and cannot move, so the node gave up one of its real groups
instead. With the last rule each random move costs about one move back. It follows that the balancer may undo an
operator's move after 30 s even when load is even, in clusters of more than three topics.

Regrouping was later removed; see [balancing](balancing.md#one-move-for-five).

A failover also prefers nodes that have the topic. With 50 of 1,000 nodes lost, one survivor ended with 94
regions against a mean of 84. We capped that preference, and the next run gave 95. The real cause was that a
target's next load report overwrote the estimate for regions it had just been given, before they had any measured
traffic, so it looked light again. Estimates now outlive two reports.
