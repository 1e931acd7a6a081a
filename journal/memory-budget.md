# One memory budget, and a hot region that suffers alone

## Problem

A refusal must be decided in the gateway before any part is sent, so a storage node has to say ahead
of time what it will take, over a network that loses messages. And one region that outruns its flushes
must not close the node to the rest.

## Credit is a window, repeated in every reply

Counting grants and their use would need both ends to agree after every loss and restart. Instead each
reply carries the node's whole room: how many unacknowledged bytes the gateway may have, and which
regions are limited. A lost reply costs nothing. A stale window can overshoot, which is harmless
because the log is the reserve ([writes-before-replay](writes-before-replay.md)).

That reserve had a hole at first. Writes that are logged but not applied take no memory, so a node that
could not replay went on granting credit, and its regions stayed unreadable for longer and longer.
They now count against the credit.

## Slowed means small batches only

A slowed region takes at most 8 KiB from a request. That refuses the heaviest senders first and lets
shuffled requests pass, with no rate to keep in the gateway. When it opens again it is paced for 5 s,
since 5,000 stalled requests arriving at once would queue ahead of the neighbours' writes. The pacing
was reasoned, not measured by itself.

## What the full-size runs showed

One node, 80 regions, a 2 GiB buffer, 3M points/s to cold regions and 1.3M to the hot one, on a busy
machine. The scaled-down scenario and the seeded tests passed throughout.

| Run | Store | Result |
| --- | --- | --- |
| 1 | 3 MiB/s | No cold refusal, but the hot region averaged its whole rate: the throttle hardly bit. Lowered to 2 MiB/s, and compactions made to yield to flushes |
| 2 | 2 MiB/s | **75 cold requests refused**, cold p90 3.6 s |
| 3 | 2 MiB/s | No cold refusal; cold p99 126 ms, against 191 ms when calm |

In run 2 no region was closed when sampled, and small mixed requests all passed, which points to a cold
region being slowed. The cold regions alone need about four fifths of the store's bandwidth. While a
256 MB buffer of the hot region uploads they fall behind, and with flushing from 50% and slowing from
60% that was enough to bring the max-min level down to the larger cold regions. The wrong guess was
that "four times the mean of the others" sets hot apart from cold: cold regions are uneven too, and
half of them were empty.

Now a region under an eighth of the budget is slowed only at 80%, and no region takes a second flush
slot while another waits. The price shows in run 3: the cold regions hold more, so the hot one reaches
the closing level, and mixed requests were refused (192 of 5,061) where in run 2 none was. 

## Closed for its neighbours' growth

A slowed region whose senders use large batches has already stopped growing. It was closed all the same,
because its share shrank as the cold regions grew. That saved no memory, and refused every request with a
row for it, which with shuffled traffic is every request. Now a region is closed only once it has itself grown
by a 64th of the budget since it was slowed (94466cd).

| One run each, on a busy machine | Mixed requests refused while full | Their p99 | Peak of buffers |
| --- | --- | --- | --- |
| Before | 48 of 4,821 | 10.4 s | 1.56 GB |
| After | 0 of 4,974 | 103 ms | 1.62 GB |

## The p99 within twice that of calm

Run 3 above seemed to meet this easily, but its calm phase included the JVMs' first seconds, and the test
asserted nothing about it. It now warms up first, and asserts the ratio at full size. These are all the runs since.

| Cores | Heaps | Calm | Full | Ratio |
| --- | --- | --: | --: | --: |
| 14, busy with other work; before 94466cd | Untouched | 87 ms | 95 ms | 1.1 |
| The same, with 94466cd | Untouched | 69 ms | 103 ms | 1.5 |
| 4 of its own | Untouched | 74 ms | 154 ms | **2.1** |
| 4 of its own | Touched at start | 23 ms | 52 ms | **2.3** |
| 6 of its own, but for a build during the full phase | Touched | 18 ms | 29 ms | 1.6 |
| 6 of its own | Touched | 16 ms | 24 ms | 1.5 |
| 6 of its own | Touched | 17 ms | 26 ms | 1.6 |

The first three rows measure page faults. The storage node's young collections took about 8 ms when they
copied into pages that had been used before, and 60 to 200 ms when the heap grew. Deployed nodes touch their heap
at start, so the later runs did too, which makes calm four times faster and the ratio harder to meet.

On four cores the six processes and the generator's 5,200 threads were on average 40% busy when sampled, but the
storage node's collections grew from 6 ms to as much as 43, and the gateway's, which copy the stalled requests, to 39.
We take that to be bursts competing for cores, since two more cores removed the miss. Nothing in the system
was changed for it. While the buffer filled, that run's p99 was 213 ms, and the second row's 278 ms, with
no refusal. Neither was traced; the log's disk was shared with other work.

## Slow readers

Counting the buffers that readers keep alive against the budget lets a slow export stall writers. Not
counting them leaves memory unbounded. So they have an allowance of their own, one more budget, which
no single reader can pass; beyond it the oldest reads are ended.

## The flood of new series

The first run took 100M series within the bound, and then could not be checked: its exports ran at two
a second, and there were 50,000. It passed after the files' index was paged, but the scenario was also
changed to partition by zone so that an export reads one region, so it does not show which helped.

It was later run both ways at 78e6d36, and passed both. Partitioned by zone, on six cores, the read-back took 69 s.
With the default partitioning, on four cores, it took 404 s, and the storage node peaked at 3,550 MiB with an
untouched heap. The series spread over all 80 regions either way, so the change spares the check and not the memory.

## The soaks

The first, at 4a8fe1d with the serial collector and the first file format, levelled off at 5.9 to 6.0 GB
from minute 18 on, had a write amplification of 1.91, and read back all 1.32 billion points. The second,
at 9982181, wrote as smoothly, but its resident size crept from 4.8 to 5.3 GB, and its read-back broke
off at the 128 MiB limit of a query.

The third, at 0d4ed46, was watched from outside to tell a leak from a heap coming into use. It passed, with
every point read back, and its resident size crept just the same.

| | Minute 12 | Minute 44 |
| --- | --: | --: |
| Resident, all processes | 4.25 GB | 5.19 GB |
| Live heap of three storage nodes, buffers included | 148 MB | 158 MB |
| Live heap of three log nodes | 46 MB | 44 MB |
| Live heap of the gateway | 25 MB | 24 MB |
| Memory that each JVM had committed, heap and native | | Within 2 MB of minute 12 |
| Open files of a process | 114 to 372 | The same, within 2 |

Nothing leaked. Nearly all the growth lay in the storage nodes' heaps, where flushed buffers stay until G1
marks the old generation, and it lets more of them gather as it goes on. The resident size stood at 4.85 to
4.91 GB from minute 21 to 36, which we took for the plateau, and then stepped up again. A fixed threshold for marking would
flatten it sooner. We did not try that, since deployed nodes touch their whole heap at start anyway.

So the resident size alone cannot show a leak smaller than a heap. The test now also counts the live heap
three times, and holds the p99 level. The fourth soak, at 78e6d36 with heaps touched, is the one in the manual.

The suspect had been the log's index, with its extent for each region in each retained file. It follows the
retained log, which the budget bounds, and not time. Behind 8 GB and 200 regions it took 5 MB. We left it.

## Full-size runs on the first write path

These runs were made before keys were numbered and before the log sent receipts. All ran on a 32-core
AMD EPYC virtual machine. "Quiet" means that nothing else ran on it. Otherwise a scenario had the cores
named to itself, and shared memory and disk with other work.

### Write pauses

A frozen node takes the failure timeout longer to notice than a killed one. At 30M series and 5M points/s, with 80 regions and
270 MB buffered on the node and no followers, the longest wait was 1,157 to 1,205 ms in three runs on a quiet
machine, with no client error. `WritePauseTest` repeats this.

### The hot region

`HotRegionTest`, three runs on six cores, with the log on disk and a store that takes 2 MiB/s. In each,
5,200 requests were stalled, none for more than 4.2 s, and none ended in doubt. Buffers peaked at 1.63 GB,
and over 930M points checked out.

| Requests | Calm: p99 | Buffer filling | Buffer full | Refused |
| --- | --- | --- | --- | --- |
| To other regions, 3M points/s | 16 to 18 ms | 24 to 31 ms | 24 to 29 ms, 1.5 to 1.6 times calm | 0 |
| Mixed, a tenth of their rows for the hot region | 9 to 18 ms | 22 to 30 ms | 20 to 26 ms | 0 |

Mixed requests pass while the region is slowed. If small batches alone keep it growing, it is closed, and
they share its fate. With the whole cluster and its load on four cores, the other regions' p99 rose
2.3 times, from 23 to 52 ms.

### Resident size

With a 2 GiB buffer the bound is 5,888 MiB. These runs, on six cores, had the whole heap resident from the
start, which is the worst case. `MemoryBoundTest` ran once.

| Scenario | Peak resident size | Outcome |
| --- | --- | --- |
| The hot region | 5,342 MiB | As above |
| Store down for ten minutes, at 2M points/s | 5,350 MiB | Buffers stop at 90%, after about eight minutes; only 204 and 503; writes resume 0.4 s after it is back |
| 98M new series in 78 s | 5,343 MiB | No refusal; p99 43 ms |

An idle region costs its leader 1.6 KB of heap. An idle node uses 0.5% of a core with 5 regions, 0.7%
with 5,000, and 1.6% when it also follows 5,000.

### Soak

`SoakTest`, one run on four cores, with heaps touched at start and all files in memory: 45 minutes at
500,000 points/s on 300,000 series, with a move a second. No client saw an error, and all 1.32 billion
distinct points were read back. Write amplification was 1.78, and the files took 815 MB. [Files](../docs/files.md)
compares sizes with VictoriaMetrics.

| Minutes | Resident, all processes | Live heap beside the buffers, at the end | Files | Log | p99 wait of each 3 minutes |
| --- | --- | --- | --- | --- | --- |
| 0 to 15 | 11.17 to 11.27 GB | 119 MB | 77 to 347 | up to 484 MB | 5.3 to 20 ms |
| 15 to 30 | 11.29 to 11.30 GB | 118 MB | 111 to 375 | up to 536 MB | 5.3 to 8.3 ms |
| 30 to 45 | 11.30 GB | 119 MB | 230 to 403 | up to 493 MB | 5.5 to 5.7 ms |

Files come and go in a sawtooth, whose peaks rise slowly as the data grows. Under `up`, which does not touch
the heaps, the resident size starts at a third of this and rises in steps as they come into use.

## The rules in 0.7.0

Since 0.9.0, what they say of flushes that fail holds only once [the node's disk is full](spilled-files.md).

| Share of the budget | What happens |
| --- | --- |
| One buffer at 1/8, or at 256 MiB | It is flushed, so a hot region flushes several buffers in parallel |
| One region over 40% | It is **slowed**: its heaviest senders wait, whatever their batch size. One with under a tenth of its bytes never does. So its follower, or its next leader, can hold all of it |
| Live buffers over 50% | The largest are flushed. The level is lower while followers or unfinished flushes hold much |
| Followers over 35% | They ask their leaders to flush. At 45% they stop reading, and lag. Beyond that, they drop their buffers if a leader on the node has no room to replay |
| Over 60%, after three failed flushes in a row | Followers drop their buffers, largest first, before any region is slowed for its share. Their reads go to the leaders until a flush succeeds |
| Over 60% | A region over its fair share is slowed. Compactions wait, but for a purge's |
| Within 15% of the end of credit, while flushes are under way | [Back-fill](../docs/writing.md#overload) waits |
| Over 78% while flushes fail, or else 95% | A slowed region that its light senders have grown by a 20th of the budget is **closed** to all. It stays readable |
| Over 90%, and up to 10% more for what slowed regions hold over their shares | Gateways get no credit, so all of the node's regions are closed. In an outage of the store the level is 90% |
| 100% | What gateways had admitted is still logged and acknowledged, and is applied when there is room |

**Entries that came with a region from another node** raise the last three levels by their size, up to 40% of the budget, until they are flushed. So a flood on either node leaves room
for the other regions' replays and writes. The replay of a failover goes on to 108%, and that of a move to 98%. One of over an eighth of the budget stops a sixteenth sooner or more, to leave room for smaller ones.
Beside a region that cannot flush, other buffers are flushed for a replay that waits, if that can give it over a 32nd of the budget, or a sixteenth if it cannot flush either.
Once the replay has stood still for 5 s, that is tried for only 5 s in 30.

Shares are max-min fair: small regions keep what they have, and the largest split the rest. A region with at most four
times the mean of the others is not singled out while it is under 40% and the node under 68%, and one that holds less than an eighth of the budget is slowed only
at 80%. A region is also slowed once a 32nd of the budget has piled up that its reads would wait for: writes that it had no
room to apply, or those behind the flush that begins a split. Requests that wait get 503 after 4 s, and the heavy ones after 2 s
once a region has been slowed on and off for 10 s. A region is also closed while its log topic is nearly full or does not
answer, and when writes that it had no room to apply pass a quarter of the budget.

A sender that gives a region under a 64th of the budget a second through a gateway is light too, until the region has grown by a quarter
since it was slowed, or is about to close. One region may have an eighth of a gateway's credit on the way, so a flood arrives in steps.

A gateway tells senders apart by address, token and `User-Agent`, and within those by the size of requests and by partition key. When a flood over many keys shares all of these with a light writer, the writer's first
request waits with the flood. Its later ones pass if they have the same keys, within 16 s of each other, while all such requests stay under a 512th of the budget a second. A flood that itself repeats its keys
that often cannot be told from such writers, and they wait with it.
When a slowed region changes its leader, its heavy senders go one request at a time until the new leader has judged it, or for 2 s.

Four flushes run at a time, two of one region only if no other waits, and regions get equal bytes. One whose upload fails waits a moment. It keeps its turn for eight quick failures, and otherwise goes behind the others. After eight failures in a row, of more than one region, one flush runs at a time until one succeeds. Retries take all of the four, or that one, only if no other region can flush. After an upload of over a second, a region begins its next only once the manifest is stored. A region is also
flushed when its oldest entry is `--flush-age` old, when the log asks, and by `POST /admin/flush`.

Readers keep flushed buffers alive, which does not count against writers. When that passes one more
budget, less the tables and what the buffers have over 100%, the oldest reads fail. They always have a quarter of it.

## The rules in 0.9.0

These add to [the manual](../docs/storage.md).

The [rules of 0.7.0](#the-rules-in-070) still give the finer levels, with these changes.

- Files that wait for the store stay in the heap up to a sixteenth of the budget, and then [spill](spilled-files.md).
- Requests with only a few percent of their rows in a slowed region are [held back last](whom-to-hold-back.md).
- A large replay no longer stops sooner to leave room for smaller ones.
- A flush no longer uploads. Uploads have a queue of their own, and run 4 to 32 at a time.
- What tables borrow counts as buffers.
- A buffer with very many labels is flushed early, so that its index fits.
