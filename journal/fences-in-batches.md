# A fence costs its neighbours no resend

## The problem

On 150 nodes, two in five shuffled writes [got their last acknowledgement from a storage node](slowest-writes.md), and not from the log's receipt. Yet only 2.6% of entries went that way, and 15% on 12 nodes.

A move ends with a fence, and the old leader learns of it when the log refuses an entry. Any refusal [spilled its batch](flat-ticks.md#flat-parts-step-by-step): all that node's topics on that log leader then sent appends of their own for 0.3 s or more, with no receipts.
At 20 moves a second, about eight of the 300 queues were in that state, and a shuffled write touches them all. Each such append also became a Raft entry outside the tick's release.

## The change (cdcdb46a)

The log no longer fails a batch at a refusal. It waits until all of it is judged, and then names the refused regions with their states, as the answer to an append does.
If each of those writers is fenced, or has its entries stored, the client takes the rest as committed and goes on. After a gap it spills as before. One method of `Writer` decides that for batches and for appends.

| Option | Why not |
| --- | --- |
| Tell of the fence at once, and let the usual `Committed` follow | If the first message were lost, the client would take a refused entry for committed |
| Add the refusals to `Committed` | A client of 0.8.0 would skip them, with the same result |
| A new kind of message | It would have to wait for the finalize. New fields of `Spill` are safe in both directions: an old client resends, and an old log names no refusal |

**The price** is that the old leader hears of its fence only when the batch's other topics have committed too. If one of them stalls, the batch spills after a second or two, as any late one does.

## The result

In the next run of the full shape, 5% of cuts ended with a storage node's reply, and on 12 nodes under 1%. That build had other changes, and a tenth of the balancer's moves.

`FenceTest` has a fence beside a neighbour, a fence whose answer is lost, and a gap beside a fence.
The simulator caught the planted bug `batch-goes-on-despite-gap` at seed 131, as a cluster that made no progress.
