# Closing the door before the log's disks are full

## The problem

Admission stops when a quorum of a topic's disks has less than twice the reserve free, and appends stop at
the reserve. A write that is admitted and then finds appends stopped can only wait. If nothing can be flushed, it
ends in doubt, where a refusal was promised.

`FullLogDiskTest.filledByTheLog` had always passed, and then got a 504 in CI. Its disks have 24 MiB, so admission
should stop at 16 MiB used and appends at 20. The test prints where the refusal came, and nobody had read that
figure. On a busy machine it was anywhere from 17 to 20 MiB in eight runs, and from 18 to 21 in six runs with requests
four times as large. None of those fourteen runs ended in doubt, so the failure was first reproduced in a seeded test.

## Three causes

1. **The news travelled on timers.** The log's leader sent it every 200 ms, and a storage node looked at it every
   100 ms. One client that sends 200 KB every 10 ms writes 6 MB in that time.
2. **Only the journal counted between two measurements** of free space, 500 ms apart. This was not guessed. The seeded
   test for the first cause ran straight through the reserve, and a listing of its disk showed an index file as
   large as each segment: an index file holds the entries that were not yet applied when its segment began.
3. **Pressure lapsed 500 ms after the last notice.** A frozen or dead leader sends none, so regions opened, and every
   write that was waiting at the gateways came in at once. This came from reading the code, and a seeded test then
   showed the gap at 497 ms.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Shorter timers, or a larger reserve in the test | Moves the rate at which it fails, and no more |
| Let admitted writes use the reserve | Claims and checkpoints need it, and without them nothing is ever freed |
| Credits for disk space, as for memory | An exact bound, but each log node would share its space among all topics, storage nodes and gateways, for a state that should be rare |
| Send the notice ahead of every answer while room is short | Chosen. No acknowledgement reaches a gateway before the closing does, so only what was in flight can overshoot, whatever the rate. It also tells a region's new owner at once |
| End the pressure only when a leader answers without a notice | Chosen. It uses the quorum round that reads already have, so the protocol is unchanged |

With the first two causes mended, the refusal came at 17 MiB in all twelve runs of the test as it is. With all three,
it came at 17 MiB in all six runs with the larger requests.

## What went wrong on the way

Counting every file at once made the estimate a few hundred bytes too low, since deletions did not count. An older
test then saw the pressure end by itself at the next measurement; it had relied on the overshoot to stay over the line. The
test is unchanged: the disk is now measured after each deletion too.

## What is left

What is in flight must fit in one reserve. A gateway holds up to half its memory in admitted writes, 128 MiB by default,
against a reserve of 256 MiB, so several gateways that all open on a full queue can still overshoot. Those writes
end in doubt only if nothing can be flushed for 22 s either.
