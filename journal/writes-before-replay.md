# A new leader takes writes before it has replayed

## Problem

Writes must resume within 2 s of a storage node's death, and noticing a frozen one takes about 1 s.
The starting design has the new leader replay the unflushed log first. A node holds up to a gigabyte
of it, which cannot be read and indexed in the second that is left. This was an estimate made before
any code existed; replay-first was never built.

The replay seemed necessary for one reason: the resend marks are in those entries, so until it has
read them a leader cannot tell a new part from one that its predecessor already logged.

## Options

| Option | Why not |
| --- | --- |
| Bound the backlog by flushing often | Small files, and the per-series cost of a flush is paid more often all day, for a rare event |
| Always keep a follower | Doubles the memory and the cost of applying |
| Keep the marks in the log's own state | The log would have to understand entries, and pay for it at every append on three nodes |
| **Log without knowing, and skip repeats when applying** | Chosen |

The leader does not need to know whether a part is a repeat in order to acknowledge it. It needs only
that the part leaves no gap, which the `first` flag and consecutive numbers show. Whether the part is
applied is decided later, from the log alone, so every replica decides alike.

## What came with it

- **The log is the reserve.** Since acknowledging no longer needs applying, a node whose memory is
  full goes on logging what gateways had admitted, and reads it back later. No estimate of a reserve
  has to be right for "pressure never leaves a write in doubt" to hold.
- Opening, failover, catching up, following and recovering from full memory are one loop, `Replayer`.
- The price is that reads wait for the replay, and that the log can hold a part twice.

## The trap

The first plan kept one mark for each gateway slot. A leader that has not replayed may not know that
a gateway has restarted, and may log a part of the old process after one of the new. With one mark,
that part would be either lost after its acknowledgement or applied twice. So marks are kept for each
generation, and an old one is dropped from the manifest only by a checkpoint past the last entry that
was logged unchecked. `ResendTest.aMarkOutlivesItsGenerationWhileTheLogMayHoldARepeat` builds the case.

A second trap was found by the simulator and not by thought: the log can commit an entry, and a
follower show it, before the leader has heard of the commit. A leader's read then lacked a write that
had already been seen. The confirmation of the epoch now carries the committed sequence.
