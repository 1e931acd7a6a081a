# A simpler control of the write buffer lost

## Problem

`MemoryBudget` has eleven levels and two kinds of loan. A storage node searches for the rate that makes a sender heavy, and gateways sort senders by it.
`Flusher` has five verdicts on the store. Each rule came from a [flood](floods.md) or a bug, and nobody had asked whether a few others would do as well.

## The rule on trial

943bcd17 built it beside the old one, in parts that a property turns on. f74466e0 removed it.

1. Fixed pools, and no loans. Leaders got 60% of the budget, and replays and followers 40% each, which is as much as the old rule can reach with its loans.
2. The largest buffer is flushed when the leaders' pool is half full.
3. A region's credit is its max-min share less what it holds. No credit means closed.
4. A gateway spends that credit on the smallest waiting writes first, and each second of waiting halves a write's size.
5. Failed flushes wait in one queue, for one slot.

## Result

`FloodTest` has 8 simulated cases, in which a light writer must never wait 200 ms. The other 41 are `MemoryTest`, `FloodNeighboursTest` and `MassFailoverTest`.

| Parts | `FloodTest` cases failed | Others failed | What went wrong |
| --- | --: | --: | --- |
| None: the old rule | 0 | 0 | |
| All five | 8 | 10 or more | The light writer is refused before any move |
| 1 | 8 | 7 or more | The node's credit ends before a region is slowed |
| Only no loan for a slowed region's excess | 3 | 0 | On the slower link the region closes before a flush ends |
| Only no loan for replays | 1 | 3 | Calm regions cannot be read after a failover to a node with a flood |
| 2 | 1 | 2 | Beside a region that cannot flush, the others get 1,862 refusals, since they never reach the fixed level |
| 3 and 4 | 8 | 6 | The flood takes all credit as soon as a flush gives it |
| The same, but a write may take only a 32nd of the credit left | 5 | 6 | The light writer waits 1 to 4 s beside a flood of small requests |
| 5 | 0 | 5 | A retry waits behind every region that fails slowly |
| No search: the heavy rate starts at a 64th of the budget a second, and halves as the region grows | 1 | 0 | The light writer's own growth makes it heavy |

The third column overstates the loss. Some of those tests assert the old levels, or stand for a heavy sender in the old rule's terms. Two runs with part 1 were stopped, since a test waited for a
size that the pool never reaches. Part 1 alone also keeps the old levels for slowing, which do not suit it, so the two rows on loans are the fairer test. Part 5 was built with retries going first, which holds up healthy regions too while only one flush may run.

On real processes, one run each on shared and very busy cores. So the refusals count, and the times say little.

| | The old rule | All five | 3 and 4, with a 32nd |
| --- | --: | --: | --: |
| `HotRegionTest`, mixed requests refused beside hot batches of 50 lines | 0 of 59 | 8 of 16 | 12 of 17 |
| Beside batches of 1,000 | 0 of 28 | 8 of 12 | 0 of 32 |
| The three hot regions of `promise-check --neighbours`, seed 8121: breaches of P8 | 0 | 16, and a pause of 19 s | 6 |

## Why

Credit is a stock, and a flush refills it once in several seconds. A flood has thousands of requests waiting, and spends the whole stock in one round trip. Serving the smallest first only orders the writes that wait at that
moment. The light writer's next request comes 50 ms later, and finds nothing. So room must be kept for writers that have not arrived yet, and the flood must be told apart from them. Size
does that only if the flood's requests are much the larger, [as before](hot-regions.md).

**The old rule stays.** Each loan is needed by some test. The last row came nearest, and would save about 50 lines. It gives up the promise that a sender with under a tenth of a region's bytes never waits.

Not built: a gateway could admit a flow while what it holds in the buffer is less than the room left. That needs no rates and no clocks. It cannot tell a light writer from a flood over many keys at the same address,
and gateways would have to keep the old rule as well for as long as they serve nodes of 0.6.0.
