# The fault suite on real processes

## Problem

Last-write-wins hides most faults from a test that writes and then reads: a doubled write looks like
one, and a revived write looks like the original. The check also had to be independent, so it was
written from the promises and the public interface alone, before the cluster first ran.

## What the clients write

A general linearizability search was considered and not built. With one serial writer for each set of
series the order of acknowledged writes is known, and every rule becomes a few operations on bit sets,
so all reads can be checked, not a sample. Each batch has two new points, to show tearing, and one
overwrite, to show revival. A writer picks a gateway at random for each request, since a resend by one
gateway overtaking a write through another is the reorder that the design fears.

## Partitions on one machine

| Option | Verdict |
| --- | --- |
| A proxy between nodes | Not built. It needs every node to advertise another address, and ends TCP where a partition would leave it hanging |
| A namespace for each node | Not built. Nodes would listen beyond loopback, so it would not be the cluster that `up` starts |
| Firewall rules by port | Not built. A node's outgoing connections have ports that nobody knows in advance |
| A group id for each node, in one private namespace | Built. Each node sets its bit in the mark of any connection that it sends on, so one rule drops what A sends to B |

## Where the first version was too kind

It passed at once, which said more about it than about the cluster.

- **Faults lasted 4 s and the limit on pauses was 10 s**, so that limit could not fail. One line of the
  output gave it away: with a storage node cut off from the log, the pause was 4.4 s, the whole
  fault. Faults now last until writes resume. That scenario then failed with a pause of 11.9 s: a
  node that still reached the controller was never failed over. Storage nodes now report a silent log,
  and the pause was 5.9 s.
- **No recorded write ever got a 504**, because no outage outlasted the gateway's patience. `lone-copy`
  now lasts 31 s, and half the writers hang up after 600 ms.
- **Nothing filled the memory**, so refusals came only from gateways that were starting. Hence `fill-memory`.
- **Exports were too short to be cut off half way.** Hence the archive.

One test was wrong. `DurableIngestTest` demanded that none of its moves fail, and one got the
documented 409 because the balancer was moving that region. It now turns the balancer off and keeps
the demand. The fault suite leaves the balancer on.

## Can it fail?

Patches from `sim/bugs` were applied to a scratch copy, one at a time, and the scenarios that ought to
matter were run once.

| Planted bug | On real processes |
| --- | --- |
| `no-fence` | Caught: 13,830 points missing |
| `old-file-wins` | Caught: stale values in both the bulk load and the history |
| `refuse-after-sending` | Caught: 403,570 refused points present |
| `read-before-replay` | Caught: 13 stale reads |
| `no-fsync` | Caught: after power loss a log node never became ready |
| `vote-on-empty-disk` | Missed by `lone-copy`, where the patched replica still waits for both peers. Caught by `lone-copy-restart`, added for it: a log node exited by itself |
| A leader that never asks the log before a read | Caught: 64 stale reads |
| `no-read-confirmation` (asks, but ignores the epoch) | Missed, twice |
| `no-resend-mark` | Missed, three times |
| `trim-one-too-far`, `ack-before-fsync`, `no-directory-sync` | Missed |

Two of the misses led to changes on wrong guesses. For `no-read-confirmation` the guess was that reads
of all regions never complete behind a partition, so single-region reads were added. That was a real
gap, but this patch still waits for the log. For `no-resend-mark` the guess was that the next write
covered the revived value within milliseconds, so each request now also overwrites a point of its
predecessor, which leaves lasting evidence. But that patch removes only the check made when an entry is
applied, and most resends are probably stopped earlier. Both changes stayed. The misses are windows of
milliseconds, or forgiven by ext4, which is why the simulator is needed as well.

The rule on pauses was wrong once too. On two busy cores acknowledgements took 0.6 to 1.3 s, so a writer
that hangs up after 600 ms went 11 s without one while the patient writers were served throughout. Leaving
impatient writers out of the rule would have left their regions unwatched. Instead the rule and its limits
stay, and such a writer waits for its answer after eight hang-ups in a row.

## A false alarm

On two overloaded cores the suite reported a pause of 11 s during moves. The history showed that the
four patient writers had all 163 of their requests acknowledged, within 1.3 s each. The impatient ones
had kept hanging up at 600 ms, and such a streak counted as one pause. Commit 3f45f34 changed how
they hang up, and left the rule and its limits alone.

## The balancer in the ingest test

`DurableIngestTest` turned the balancer off (5a70f98), because its moves rightly made one of the test's own fail
with 409. A later review found no assertion weakened, and the count of moves had only ever been the test's own.
What the test lost is the balancer's moves racing with its kills. The fault suite has those, with the balancer on.
