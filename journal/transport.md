# The transport: one loop, and fewer wake-ups

## The problem

The figure that matters is points per CPU-second over all processes, and a shuffled request sends a
small message to nearly every node. So the cost of a message matters more than the cost of a byte.

## What was built

The deciding loop is a Netty event loop that also carries the node's sockets. The usual layout, with
I/O threads that hand messages to a deciding thread, was not built: it adds a wake-up in each
direction. All protocols share one connection to a peer, and what one turn sends to a peer leaves
in one write.

A profile at 5M points/s (3 storage nodes, shuffled, a shared and busy machine) then showed little
left in our own transport code. On a log leader, copying into and out of socket buffers was 3% of
the process, and the socket calls and `epoll_wait` 27%. On a follower, the journal's write and sync
were 29%.

## Napping between turns

With 40 storage nodes a log node woke about 1,200 times a second, and spent 200 to 350 µs a wake-up.
A standby controller that only took heartbeats spent over 130 µs on each. So a loop whose sockets
fire more than twice a millisecond now sleeps 1 ms between turns and takes the messages in a batch.

First, one run each on the busy machine (40 small storage nodes, 4 gateways, 2M points/s, 12 s):

| Nap | Log CPU | A log loop's wake-ups a second | Median wait |
| --- | --: | --: | --: |
| none | 19.5 s | 1,205 | 19.9 ms |
| 1 ms | 15.5 s | 791 | 20.2 ms |
| 2 ms | 14.0 s | 574 | 27.3 ms |

Storage CPU moved by 13% between those runs although those loops hardly napped, so they proved
little. Then, on a quiet 32-core machine, three alternating runs each (60 small storage nodes,
1,200 regions, 4 gateways, 2M points/s shuffled for 20 s, on 14 cores, with two other clusters
running on the rest; commit 9afa683, `-Dskerry.nap`):

| Nap | Log CPU, s | Points per CPU-second | Median wait, ms | p99 wait, ms |
| --- | --- | --- | --- | --- |
| none | 51.8, 42.9, 41.0 | 185k, 210k, 221k | 25.9, 19.3, 17.7 | 56.8, 49.0, 58.1 |
| 1 ms | 36.7, 36.2, 33.9 | 220k, 223k, 238k | 28.8, 27.6, 24.9 | 76.7, 70.7, 57.4 |

The log's CPU fell by about a sixth, outside the spread. The whole cluster gained about 6%, which is
within the spread, because storage nodes hear from few peers and do not nap. The price is about
8 ms of median wait and up to 20 ms of p99. We kept 1 ms: the wait stays under the 100 ms bound, the
log's share grows with the cluster, and a small cluster never reaches the threshold. These runs did
not read the points back; the system tests do.

## A faster kind of sync

CPU for one write and sync on ext4, from a C loop on the busy machine, one run of 200 each:

| | 16 KB | 256 KB |
| --- | --: | --: |
| Append, `fdatasync` (what we did then) | 166 µs | 200 µs |
| After `fallocate` | 130 µs | 189 µs |
| Overwriting a recycled file | 113 µs | 136 µs |
| The same with `O_DIRECT` | 90 µs | 116 µs |

We expected the cost to follow the bytes. It mostly follows the calls. The best row would save a few
percent of the cluster's CPU, and would need aligned writes and a way to tell a recycled file's old
records from new ones in recovery. Syncing less often gives more, for less risk. The log
[later did both](log-journal.md): it syncs less often and reuses files, without direct I/O.

## Request bodies under a flood

Slow bodies were first shed only by age, through tasks posted to their loops. With the tests pinned
to two busy cores, 2,000 trickling clients still cost prompt senders nine 503s. Our reading is that
after a stall one turn read enough to fill the budget before any of those tasks ran. Now a body that
finds no room also evicts, on the spot, bodies on its own thread that have more still to come.

## What is left

With one line a request, half of the gateway's CPU is the kernel sending the answers, and our HTTP
code hardly shows. On S3 with many small flushes (80 regions in 64 MiB), the AWS client took 15% of a
storage node's CPU. Both are single profiles on the busy machine, and neither was tuned.

## Start-up

A small gateway answered after 0.53 s with 55 MB of private memory. An ahead-of-time cache made that
0.34 s and 41 to 51 MB. That did not earn a training step in the build.
