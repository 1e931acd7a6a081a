# Whom a hot region holds back, and how long an outage may last

## The fleet waited, and the flood did not

In 0.8.0, with buffers of 8 MiB, a hot site's own sender had all of 1,950 requests acknowledged in 30 s, and the fleet's shuffled remote write had none. With default buffers, a fleet that gave the region 2.6% of its points was stopped for 12 s along with the flood. `/admin/problems` was empty both times.
[Spilled files](spilled-files.md) make it rare that a region is slowed at all. This is about the rest: a full disk, a crowded log, or a replay that is behind.

By reading, three things made the fleet look like the flood:

| Cause | Change |
| --- | --- |
| A request waits whole, but only its bytes for the region were weighed | A request with a sixteenth of its rows there, or fewer, may have four times the rate |
| A row weighed as much as its labels, even if only its key's number was sent. | A row weighs what is sent |
| A verdict stood for as long as the limit | It expires after 30 s |

The node halves the rate until the region's own has halved. So four times the rate puts such senders two halvings behind the flood, and they are never reached if holding the flood is enough.

| Other options, argued and not built | Why not |
| --- | --- |
| Never hold back a request that only passes | If the hot site's rows come inside the fleet's requests, there is nobody else. The region would be closed to all |
| Sixteen times the rate | The node's rate stops at a tenth of the region's, so such a sender could never be reached |
| End a verdict once the sender offers less | A flooder with a fixed number of connections offers little while it waits, and would be let in all the same |
| Admit the rest of a request, without that region's rows | A request is admitted whole or refused whole |

An expiry lets in one more burst, a 512th of the buffer, and the request that passes it.

At first an expired verdict was simply forgotten. A flood that was between two verdicts when its leader died then met the next leader unknown, and reads waited up to 18 s for the replay. `FloodTest`'s own eight cases passed. Of 128 cases with more seeds, 8 failed, against 2 with no expiry.
A verdict that has expired now stands again at a new leader, and just the same 2 fail. In one of those a read waits 18 s after a failover, which is explained below.

### The checkpoint that waited behind its own files

Of 128 cases on a link of 128 KiB/s, three failed, all at the second failover of a region with a follower. A trace showed that its checkpoint had stood still for a minute, while its buffers grew to 94% of the node's.
A region with slow uploads starts none while its manifest is on its way. But after a commit the next files were started *before* the next manifest, which then queued behind 9 s of them. So a leader that lasted 12 or 20 s published next to nothing, and its uploads were lost with it.
The two calls now come in the other order (5f2bc58c). The 32 cases of that shape then passed. The other 96 were not run again.

## `status` was guessing

It called a region hot if it held over half of its node's buffer, which needed a survey of the node at each call. Regions are slowed at 40%, or far less on a full node, so the guess hardly ever came true. The node now says which regions it slows, and the survey is gone.

## Seconds left

Each storage node divides the room in `--spill` by the rate of its flushes' bytes, and each log node its disk's room by the rate of its journal. The controller shows the least, since a shuffled request needs them all.

- The rate is a mean over ten minutes. The log's existing one is over seconds, and would halve the figure at each quarter-hour's burst of meters.
- Bytes of files, and not of entries, are what fills `--spill`. They are two to five times fewer.
- The figure errs low: it leaves out the write buffer, the gain from merging files that wait, and that a topic needs only two of its disks.
- It errs high in two ways. A storage node looks at its disk's own room only once it spills, and a failover adds to a node's rate.
