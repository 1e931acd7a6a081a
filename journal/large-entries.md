# Applying a large entry in slices

## The problem

One request's rows for one region are one log entry, of up to 48 MiB. A storage node applied it in one turn of its loop, which also sends its heartbeats.
[An entry with 4.3M fields in its schemas](bugs/sparse_fields_write_fails_over_forever.md) took over 2 s, and a node is down after 1 s.

## The options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A tighter limit at the gateway | Such entries are already in logs |
| Make each field cheaper | Done too, but millions of anything take over a second on a starved machine |
| Apply on another thread | The loop reads the region's table and its summary of labels without a lock |
| Slices, in a buffer of the entry's own | Each large entry would cost a flush, and so a small file |
| Slices, with later entries read back from the log | A sender of large entries would outrun the replay, with nothing to slow it |
| **Slices, with later entries queued behind** | The queue counts as in flight, so credit slows the sender as before |

## The rules

- An entry of over four pages (1 MiB by default) takes a page's worth in each turn: first its definitions, then its rows. The simulator's pages are small, so it slices too.
- `applied` advances at the entry's end. Until then readers get the buffer's snapshot from before it, and a freeze waits.
- The result cache hears of the entry's times at its end. Any sooner, a read in between would cache an answer without the rows under the newer version.
- A node works on one large entry at a time. Otherwise each region could begin one while memory still looked free.
- If there is no memory when an entry's turn comes, the region's queue is dropped, and replay reads it again.

## What is still one turn

A leader numbers and logs a request's part in one turn, before the acknowledgement. It also walks the heads of all an entry's rows once, for their times. Neither spells out a name.
Many entries of just under 1 MiB that commit together are applied together.

## The seeds of `GrownRequestsTest`

Nine heavy shapes together were not rolled up within the test's 120 s, and lighter default seeds were chosen after that. An independent test gave those nine 30 minutes. They passed in 588 s, with steady progress, and a separate rollup of 1.2M series took 79 s against 76 s on 0.7.0.
So the lighter seeds hide no failure of that case, but the build does not run most heavy shapes. `-Dskerry.shapes=44,20,138,104,14,12,10,95,39` does, given a longer wait.

## The rules in 0.9.0

These add to [the manual](../docs/log.md).

A request's share of one region is one entry, of up to 48 MiB. It crosses each link as one message, and all else on that connection waits behind it.
For example, 30 MB take 5 s at 50 Mbit/s, on each of three hops. A write that is not through in 22 s gets 504, and may still be stored.
