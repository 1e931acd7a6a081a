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

## Unequal disks and restarts

A review found no fault of safety, and ran the flood again with disks of different sizes and three restarts.
Its reserve is 128 KiB, with 1 MiB allowed uncommitted. Failures are seeds in which a disk or the topic never came back.

First, a recovery pulled the entries that its replica had declined as a follower, and filled the disk. It now waits for room
for committed appends, and asks for snapshots meanwhile. It must still take uncommitted ones, since both followers may lack them.

| Step | No restart | Three restarts |
| --- | --: | --: |
| **Disks of 1 to 2 MiB, equal in half of the 400 seeds** | | |
| With the recovery mended | 24 | 40 |
| `fits` counts what is uncommitted afresh, not as of the last sync | 0 | 26 |
| Instead, a backlog must fit eight times on a quorum (`a200fc2`, since removed) | 0 | 0 |
| **One disk of 1 MiB and two of up to 17 MiB, 400 seeds** | | |
| `a200fc2` | 18 | 98 |
| And the fresh count | 1 | 83 |
| And three times the room for a backlog, and no roll until its index file fits | 2 | 63 |
| Instead, a backlog of an eighth of the reserve at most | 0 | 0 |
| That limit, lifted while every disk is far from full | 0 | 11 |
| And a follower that has not answered counts as full | 0 | 0 |

The hint was that no seed failed at the defaults' proportions, where the backlog is an eighth of the reserve anyway. So the
limit changes next to nothing at the defaults. It is lifted for roomy disks because an append over it is dropped, and resent only after 0.5 s.

The seeded test then found a start whose index file did not fit, so `fits` also keeps room for three copies of what is uncommitted.
That is not the end of it: with one disk of 1 MiB and two of up to 4 MiB, 2 seeds still failed in a run of 3,000 that was cut short.
Both were then traced, and more seeds run.

| Step | Seeds 1 to 9,000 that fail |
| --- | --: |
| A recovery that cannot sync what it adopted asks for snapshots, as a follower does. That cured one of the two | 8 |
| A follower that nothing commits without takes an append if it fits twice above a sixteenth of the reserve | 5 |
| The same, if it fits once. An index file that fails is deleted, and does not stop the journal | 1 |

Of 6,000 new seeds, 1 failed. In both that are left, two disks have under half the reserve free, one replica is recovering or
catching up, and the other follower declines an append. One append for each topic, 60 KB, is half of that reserve; at the defaults
it is about 1 MiB a topic against 256. Index files that point at unapplied entries would remove most of this arithmetic.

We also expected the lead to go to and fro between a roomy node and two short ones, each round logging and shedding one append. It did
not in our script, since a follower's first answer reached the new leader before the resent append. That is a race, but it has to be lost
every time for the rounds to go on.

## The cost

Each append and each answer now looks at the disks' room. Two runs of `PeakBenchmark` on an idle machine, at 44adfa4 and
5c22e02, had a p99 of 18.7 and 19.5 ms, 26 and 29 ms around the moves, and 87 to 104 ms at the kills. All 1.1G points read back in each.
With ten moves a second they made 2.37M and 1.75M points per CPU-second, where two runs before these changes had made 2.09M and 2.05M.
That spread would hide a small cost, and old and new were not run alternately.

One of the first run's 1,000 requested moves failed, with no error for a writer. It may have met a move of the balancer's, but the
benchmark did not print the cause. It does now.

## What was left

Both were taken up later: [the overshoot](bugs/gateways_overshoot_log_reserve.md) and [the wait](bugs/known_full_log_disks_and_restart.md).

What is in flight must fit in one reserve. A gateway holds up to half its memory in admitted writes, 128 MiB by default,
against a reserve of 256 MiB, so several gateways that all open on a full queue can still overshoot. Those writes
end in doubt only if nothing can be flushed for 22 s either.

If one replica is dead or recovering and the other follower has no room at all for a logged append, the topic waits until
space is freed by hand. The leader's own rule makes that rare, not impossible.

## The steps as chosen

A node that is down counts as one of the two disks.

| Free space, in `--disk-reserve`s | What stops |
| --- | --- |
| Under 2, on two of a topic's disks | Admission: new writes get 503, through moves and failovers too, and every region is asked to flush |
| Under 1, on two disks or the leader's | Appends |
| Under 1/2 | Side files |
| Under 1/4 | That replica's taking of appends, unless nothing has committed without it for 2 s |
| Under 1/16 | Those too. Claims, checkpoints and the controller's records get the rest |

## Writes in flight, and the corners in 0.7.0

An admitted write can no longer be refused, so what is in flight is limited while a topic has under 64 reserves to spare. The limit is half a reserve, plus an eighth of the
room above two, rounded down to a power of two. It is shared equally among storage nodes and gateways, and writes over it wait at the gateway or get 503.
Each gateway may pass its share by one request for each storage node, and those must fit in the other half. Writes that do not fit, or whose room
other files take, wait for a flush and end in doubt if none comes in time.

If you lower the reserve, keep it above twice the
largest request and at least 4 MiB. While a voter's disk has under 2 GiB above the reserve, or has not
answered its leader, a lower reserve also slows bursts: a topic may have as little as an eighth of it
uncommitted.

| Case | What happens |
| --- | --- |
| No follower has room for an append that the leader has logged | Within 5 s the leader has one of them elected, which overwrites the append and lets checkpoints through. One follower is enough |
| The same, and both followers restart, or the append is an earlier leader's and one follower is away | The topic can wait until you free space on one of them. No data is lost |
| A follower restarts with less room than an append that is not yet committed | It waits until the append is overwritten or flushes have made room |
| Other files leave less room than the open segment's small entries take | The replica admits no writes until their regions have flushed, and then frees the segment |
| A pair loses a voter, and its learner has under two reserves free | A spare node is taken in first. With none, the learner is promoted after 5 s |
| A drain, and every node that could take a replica has under two reserves free | It gets 409, which names them. One that is under way gets 409 after `--replace-log-after`, and goes on once there is room |

## The rules in 0.9.0

These add to [the manual](../docs/log.md).

On Linux each node holds up to 64 MiB more, which a start on a full disk gives up to catch up with.
If you lower the reserve, keep it above twice the largest request, and at least 4 MiB. A low reserve also slows bursts.
