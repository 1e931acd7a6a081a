# Who waits for a hot region

## Problem

0.3.0 slowed a full region by taking at most 8 KiB from each request, and closed it if it still grew. That
punishes batch size, which says nothing of who fills the region. A sender of 50-line batches passed under the limit and
closed the region for all; shuffled senders, with one line in 24 there, had 67 to 96% of their requests refused.
With 1,000-line hot batches, a 5,000-line shuffled request had over 8 KiB for the region and lost 82%.

## Options

| Option | Verdict |
| --- | --- |
| A smaller or adaptive size limit | Any limit on size has a batch size that defeats it |
| Judge by the share of a request that is for the region | A hot sender that mixes in other regions passes; a light sender of one site does not |
| Judge by address or token | Agents share both, behind one proxy |
| Rates of flows, and the log as overflow | Built in e34570a, removed in 5ab7aa3: see below |
| **Rates of flows** | Chosen |

The first three were not built.

## The design

The storage node measures the region's rate when it is first slowed, and tells gateways that a flow above half
of it is *heavy*. It halves that until the region's own rate has halved, but never below a tenth, divided by the
gateways, since a sender may use them all. So "under a tenth of the bytes" is never heavy by construction.

A gateway keeps leaky buckets only for regions that have a limit, so calm traffic pays nothing. A request counts in
two flows, its sender's to the partition key and its sender's to the whole region. The first tells a hot site from its
neighbours behind one address. The second catches a sender that spreads over many keys of one region.

A region that grows by 1/32 of the buffer is measured at once, without waiting out the period. If light senders alone
outrun its flushes, it is closed at 78% of the buffer.

## The log as overflow lost

An acknowledgement needs only the log, so the first design stopped applying at 70% and left up to a whole buffer's worth
of entries there. Writers were happy. But the region's reads then waited for the slow store, and a query that does not pin
every partition label reads every region. In the fault suite one hot region stopped all eight readers for 19 s. We had changed
three cases of `MemoryTest` to expect that, which should have warned us. They have their old assertions back.

The overflow only put off the closing, and it was not needed: both designs refused no mixed request.

## Result

`HotRegionTest` at its small size, one run on a busy machine, with a 24 MiB buffer and a store that takes 96 KiB/s. Half of
each mixed request is for the hot region. Every point was read back.

| Hot batches | Mixed batches | Hot requests refused | Mixed requests refused | Mixed p99 while full |
| --: | --: | --: | --: | --: |
| 50 lines | 24 lines | 600 of 5,735 | 0 of 96 | 17 ms |
| 1,000 lines | 60 lines | 404 of 702 | 0 of 39 | 33 ms |

## Moving a hot region

The fault suite then moved the hot region, on a store that takes 256 KiB/s. The target's replay stopped at 60% of its buffer with 621
entries left, it claimed the region after 6 s all the same, and every new write piled up behind those entries: the node had no
room for other regions, and reads stopped, for 33 s. Three changes followed, and the scenario passed after the first two.

- A leader within 100 entries of level may finish its replay up to 90% of the buffer.
- What a region has deferred counts toward its share.
- A target whose catch-up ran out of memory declines the move unless it gets level.

## The next leader's one large flush

`promise-check --neighbours` still failed now and then in `hot-region-move`: light writers got 503 a few seconds after the move. The first
guess was the burst of waiting requests, which the new leader lets in before it has measured anything. A trace of the nodes' memory
showed that to be about 1.5 MiB of 24. The cause was that a follower or a replay put all of the region in one buffer. The old leader had
freed 3 MiB every few seconds. The new one froze 11.6 MiB at once, and freed nothing for over 7 s while the light writers took it to 78%.

Now a node freezes a large buffer where the entries' numbers start again, which is where their leader froze. Closing a slowly growing region later
was not built: it would only have put the closing off, and uses the room that its neighbours need.

Each row is `hot-region` and `hot-region-move` in turn, on quiet machines of eight cores. A light writer gets 503 after 4 s.

| | Scenarios | With a pause over 1 s | Longest pause | With a 503 |
| --- | --: | --: | --: | --: |
| Before | 40 | 11 | 8.3 s | 1 |
| In pieces | 32 | 3 | 3.8 s | 0 |
| Also asking the leaders of large followers to flush, above 60% | 32 | 4 | 2.8 s | 0 |

The last was dropped: in the closings that remained, followers held only about 1 MiB. There the hot region itself had reached 60%, probably because a flood
gets a few MiB in whenever its flows are learned afresh, as on a new leader. So the margin is thin, and a 503 is rarer but not ruled out. [The causes](floods-and-new-leaders.md) were found later.

