# Memory for a gateway's numbers

## The problem

On [the national day](national-day.md#with-default-gateways-it-never-became-calm) each gateway meets all 40M label sets. Its [numbers](one-numbering.md) were capped at `--gateway-buffer`, so they stopped at 470 MB, most keys went spelled, and the cluster fell behind.
A label set takes 42 bytes while the table may grow, and 35 when it is full. That is 1.6 GiB. The default had to serve this on a machine of 20 GiB, and still fit a container of 4 GiB, or three gateways beside 150 nodes.

## The design

- **The cap is gone.** Numbers have whatever [the other budgets leave](numbers-under-a-backlog.md) of 1.5 GiB. That needs no more heap, and is all that a container or `up` gets.
- **A gateway that is started by itself may grow its heap** by a quarter of the free memory, up to 4 GiB. Only numbers count on that part, so no other budget changes. `--heap` turns it off.
- **The whole heap is committed, and only the first 3 GiB are touched.** `FreshPages` provides later pages ahead of the collector. Marking begins at 3.9 of 7 GiB, so a busy gateway settles a little above that unless its numbers need more.

## The first form grew in pauses

8625c0e6 began with a touched heap of 3 GiB, and let G1 enlarge it. A program that only filled the table did not grow before 40M keys, so we expected growth to be rare.
On the national day 2.6 GB were live, of which 1.55 were numbers. Each gateway grew in 2 to 12 steps, and the JVM touched each inside a pause of 150 to 430 ms. The tight heap was also marked so often that collectors took 0.6 cores, against 0.07.

| One program fills the table to 90M keys, beside garbage. One run each, with more surviving garbage in the second | Memory at 40M keys; at 90M | Longest pause |
| --- | --- | --: |
| G1 enlarges a touched heap | 3.0; 4.8 GiB committed | 192 ms |
| Pages are provided ahead (82ca0f63) | 4.5; 5.1 GiB resident | 54 ms |

| Not built | Why not |
| --- | --- |
| A smaller slot | 96 of its 192 bits are the hash, which keeps rows in their own series. The rest could lose a sixth at best, and the need was for three times the room |
| Numbers outside the heap | They could no longer borrow from the heap's budgets, so a container of 4 GiB would hold a tenth as many. Searches through a `MemorySegment` [took nearly twice as long](cost-of-a-sample.md#what-stands-in-the-way) |
| A touched heap of 5 GiB on large machines | Every idle gateway would hold it |

## Wrong guess

**That the rest of a gateway's heap is small.** The trial had 0.4 GB beside its numbers, and the real one 1.0. The trial's one pause of 192 ms was a warning too, which we put down to a busy machine.
