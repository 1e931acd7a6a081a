# Sick nodes, safe failovers and regions that kill

## The problem

Three storage nodes with 16 MiB buffers and 24 regions took 300,000 points/s for a minute, and one line was written to
each region every 4 s. One run of each, on four shared cores.

| Fault | 0.3.0 | 89b95b7 |
| --- | --- | --- |
| One node's uploads limited to 20 KiB/s | 8 regions stopped for good; the node stayed `up` | Sick and empty within 8 s of its first flush; all 18,000 writes got 204, the slowest in 0.7 s |
| One node's connections to MinIO cut | The same | The same; 0.4 s |
| Those connections stalled | Not run | The same; 0.8 s |
| The store down, and a node paused for 2 s (no other load) | 8 regions stopped until the store returned | None stopped once the node woke |
| One 14 MB write of very wide rows | All three nodes dead within 4 s | Harmless, since the buffer was mended |

In the three loaded runs of 89b95b7 every point was read back. The choices below were reasoned; only the chosen side was built.

## Who is sick?

A full buffer is no sign: a hot region fills one on a good link, and would carry the trouble along. Failed flushes are no
sign either: in an outage one node notices first, and moving its regions would fill the other buffers sooner. So a node
only raises a doubt, and the controller has it and five witnesses upload the same probe at the same moment. Probing on a
timer would be simpler, but at one each 10 s, 150 nodes would pay for 1.3 million uploads a day to learn nothing.

A probe queues behind flushes, and one stuck upload makes flushes look slow, so a node is slow only if both say so.
Its regions leave as in a failover and not as in a move: a target's catch-up counts on the old leader flushing.

## Failing over without harm

The successor now loads the manifest before it claims, which costs one more round trip to the log. That alone was not
enough, since the old leader woke to an order to drop the region. That order now waits for the claim.

The first version gave a region back to its old leader whenever its planned leader was sick. With every node sick, two of
them took turns and reached epoch 997 in two simulated seconds, each being fenced by a claim already on its way. A region is
now given back at most once in 2 s.

## Holding a region

The controller cannot tell a crash from `kill -9`, so innocent regions will be suspected, and a hold must be cheap for them.
We first planned to leave a held region without a leader. That would stall every shuffled request. But an acknowledgement
needs only the log, so a held region keeps a leader that does not replay, and only its reads wait.

All the regions of a dead node are equally suspect, so trials halve the company each time. The first version bounded a trial
by the newcomer's company alone, and on a single node innocents kept joining the culprit: 16 deaths for 8 regions. It is now
bounded by the smallest on the node, and takes at most 8.

A region that kills more than 5 s after its replay, as at a much later flush, is not caught.

## The rules in 0.7.0

When a storage node's store calls fail, or its flushes have been waiting for 2 s, it and five others upload a probe. It
is `sick`, and is given no region, if its probe fails, or takes over 0.5 s and, like its flushes, four times as long as
the others'. If that happens twice running while the others pass, its regions fail over, even with `--balance off`. It
is `up` once it passes again, but after losing its regions first rests for 10 s, doubled at each relapse up to 15
minutes. If the only well nodes are drained, they get the regions that it cannot open.

If the store fails for all, nothing moves. These verdicts and the roll call's are not recorded: a new controller finds
them again.

A region is `held` when three leaders in a row die within 5 s of replaying it, or two if the second crashes
during the replay. A node that died before it began to open the region does not count. It is also held when its leaders die, each within 10 minutes of the last and not all on one node, more often in a row than any other region's of that node, and
than chance would give once in a thousand: 4 times among 150 nodes, and 11 or more among three. Regions that tie, having been at each of that many latest deaths in the cluster, fail over to different nodes, so that the next death tells them apart.
A held region's leader only logs its writes, which stay on the log's disks until the hold ends. Only [heavy senders](../docs/storage.md#memory) wait. Reads of it fail.

Held regions are tried apart from each other, and one whose leader lives for 5 s is cleared, or if they died later, for twice the longest time between their deaths. The last node that
they have not killed is never risked. A region that kills on its own is tried again after 20 s, then six times
as seldom up to hourly, and only on a node that it has killed before or that leads nothing, unless all that it killed are forgotten. To lift a hold at
once, move the region to the node that leads it.

A new controller takes over the holds, but not whom they killed. If it has only one usable node, it tries them there
once every other storage node is up or forgotten.
