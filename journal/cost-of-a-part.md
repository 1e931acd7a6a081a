# What a part costs a storage node

## Problem

A shuffled request gives each region a row or two, so the storage loop pays for a part nearly as often
as for a row. A profile of the loop (3 nodes, 600 regions, 1.5M points/s, on a very busy machine) put
over a quarter of its samples on lines that do almost nothing: the first reads of `Region`, the queue of
uncommitted parts, the gateway's stream and the writer's listener. The reading was that these are
cache misses, since each part followed about a dozen pointers on arrival and as many at its commit.
Socket writes were another 11%, with a reply to the gateway for each topic's commit.

A first profile, taken without `-XX:+DebugNonSafepoints`, blamed varint coding. That was wrong.

## Change (62bd245, against f9e01dd)

- One array from region to its open `Intake`; streams in a flat `long[]`; a linked list for uncommitted
  parts; no look at the marks once a stream has been checked.
- Acknowledgements gather until the gateway has nothing more in flight on the node, or for 4 ms.

## Result

CPU time of the three loop threads over 18 s, divided by the parts committed, at 2.5 ten-field rows a
part. It includes applying the rows, and the sockets. Runs alternated on a busy machine.

    bin/skerry up --dir D --storage 3 --regions 600
    bin/skerry bench --cluster D --series 3M --shuffled --rate 1500k --batch 200 --warmup 20s

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 8.7 µs | 8.4 µs | 8.5 µs |
| After | 8.0 µs | 6.9 µs | 8.0 µs |

That is 6% at the median, far less than the profile's quarter. The likely reason is that the first
touch of a region's state misses wherever it is. The two changes were not measured apart.

## The tail of a move was not the move

At peak the reported pause had a p99 of 9 to 13 ms, yet clients' worst wait during a move had a p99
of 127 to 165 ms (46 and 865 ms in the worst of six runs). The guess was the hot region's replay
holding up the target's loop. Safepoint logs showed young collections of 60 to 230 ms on storage nodes
at the slow moments instead, and the collector's log showed long ones to be all system time. One run
each, at half size on the busy machine:

| Flags | Longest collection | Worst wait during a move, p99 |
| --- | --- | --- |
| Default | 93 ms | 218 ms |
| A young generation of 32 MB | 47 ms, with three times the total | 129 ms |
| `-XX:+AlwaysPreTouch`, with a smaller heap and buffer | 20 ms | 35 ms |

Pre-touching became the default for nodes started by themselves. At full size it did not remove the
tail, whose [main cause](tail-latency.md) was another.
