# Writers as witnesses of a rollback

## The problem

If every log disk goes back by under 10 s with no flush in between, [the store has no trace](log-behind-the-store.md).
The topic served without acknowledged writes, and in simulator seed 6593740 of 0.4.0 their writer then stopped on an
invariant, which destroyed the only proof.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| Each append carries the writer's committed sequence | A cost on every append, and an idle writer says nothing |
| A client reports to each new leader, unasked | The topic serves others first. Once it has taken writes or changed members, the right disks cannot go back |
| A new leader asks the owners, and waits | When a zone fails, each election would wait for dead owners |
| **Each replica asks once after it starts, as a follower too** | A topic's first leader after a full stop waits up to a second for owners that are down |

A rollback restarts every replica, so an answer that was given after the start holds for good. Clients that call are asked
too, which covers a region that moved within the lost seconds. A sighting has the checkpoint's version as well: a log that
lacks only the last checkpoint passes the store's test, and names files that its writer is about to delete.

Proof that is only in memory would end with the first restart that an operator tries. So a leader that is contradicted
writes it into the progress note, whose format is unchanged and which 0.4.0 obeys. That note has no place for a checkpoint's version.

On real processes, three log directories and the note were put back by one acknowledged write. 0.4.0 served on and logged nothing.
9ed9316 answered 503, named the region and entry, and showed both points once the right directories were back.

## What is left

- If the writers have all restarted too, nobody knows. Closing that would put the store on the write path.
- A witness that is silent for a second is heard late. The topic stops then, but may have answered reads and moved on, and a forced recovery may be the only way out.
- The rolled-back log asks the owners that it remembers. If a region has since moved, its present leader is asked only when it calls, and that
  first call is answered. In seed 7111580 the former leader had heard of the move from its successor alone and testified to its own epoch, so the
  topic served for 0.3 s. A node now also testifies to what its successor told it. After a failover it may have been told nothing.

## The simulator

`BRIEF_ROLLBACK` stalls uploads, rolls the disks back, and either puts the right ones back or has the writers sleep at first.
Two earlier versions tested little. Failed puts land a quarter to a half of the time, so the store exposed most rollbacks,
and `witnesses-ignored` failed only 5 of 24 seeds. Nodes that were cut off from the store could not admit the restarted
log nodes, so no witness was heard at all.

| Planted bug | Of 16 seeds, failed |
| --- | --: |
| `witnesses-ignored` | 16 |
| `late-witness-ignored`, `testimony-not-stored` | 9 each |
| `witnesses-not-awaited` | 2 |

A writer no longer stops when a rolled-back log refuses its checkpoint. The simulator's testimony always arrives before
that, so only `RollbackTest` covers it.
