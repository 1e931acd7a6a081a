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

## Moves opened the door again

The fault suite then got scenarios with many writers, two gateways and moves. They gave 504s before the three
changes above, with disks down to 1 MiB of a 4 MiB reserve, and none after. But 45 to 86 one-region writes were still
stored in each scenario while the disks were over the line, and none in a control without moves. When a storage node
died with the object store away, about 20 writes that had only been waiting ended in doubt.

A gateway knew a region's limit only as part of its node's room, and forgot it with the route. Listing closed topics
in the room would have been small on the wire, but a dead node's list goes with it and a frozen one's never ends. Now a
region that was closed, or whose node's connection broke, admits nothing until a node names itself as its leader. A new
leader does so anyway when it opens, so an ordinary failover is not slowed, and a probe asks again in case that was lost.
A gateway that started during the shortage still let 41 to 115 writes in, so all of a new gateway's regions begin that
way too, and it asks as soon as it has their routes.

## The log could wedge itself for good

With far more in flight than the reserve holds (96 senders of 4,000 lines), all three disks went to 0 bytes. Nothing
helped then, not even a restart: a checkpoint could not be journaled, so nothing could be trimmed. The leader judged
room before counting an append, index files wrote it a second time, and followers took whatever they were sent.

A seeded flood of 2.4 MB at disks of 1 MiB, over one to three topics, showed what each step was worth.

| Step | Result |
| --- | --- |
| Before | A disk at 0 bytes in 6 seeds of 6 |
| The leader takes an append only if twice what is uncommitted fits above the reserve on a quorum, shared among topics | 4 of 6 still had a disk within 26 KB of full |
| Index files count from when they are due, not from when they are written | 110 of 600 failed. In most, one disk reached 0 bytes and never came back, because it had to write its backlog before the index file that would free it |
| Followers decline appends that would leave under a quarter of the reserve, and a leader that is short hands over | 1 of 2,000 never recovered: both followers declined an append that the leader had logged, and the checkpoints lay behind it |
| Such a leader has a follower elected, which overwrites the append | 0 of 3,000 |

Two wrong guesses. The first was that protecting a quorum is enough, since the manual said that a single full disk
frees itself; its test had only ever freed the disk from outside. The second was to hold even a lone append to half of the
room above the reserve. On real processes a large one then never got in, while the disks were too empty to ask for flushes.

Index files could point at unapplied entries instead of repeating them, which would remove the factor of two. That was not
built: it changes a stored format and the start-up path, to save about the size of one commit for each 64 MiB segment.

## What is left

What is in flight must fit in one reserve. A gateway holds up to half its memory in admitted writes, 128 MiB by default,
against a reserve of 256 MiB, so several gateways that all open on a full queue can still overshoot. Those writes
end in doubt only if nothing can be flushed for 22 s either.

If one replica is dead and the other follower declines a logged append, the topic waits until the dead one returns or
space is freed. The leader's own rule makes that rare, not impossible.
