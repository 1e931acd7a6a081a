# Pruning a topic's members

## The problem

Each change of members left an object in `log/members/` for good, and every log node lists them all at each reading. Draining four
log nodes in turn made 161 versions of one topic in 150 s.

## What a node needs

Only the latest version, whatever its disk holds. That one carries the last forced recovery and its survivors, and a logged membership is compared
with no other. But the old objects had three quiet jobs.

| Job | Once they are pruned |
| --- | --- |
| Any version shows that the topic was born. Without one, its founders would start it afresh | The first versions stay |
| A taken number stops a slow writer's put-if-absent | The put succeeds, below the latest, and nobody reads it. Replicas already go by what they read back. `force-recovery` went by the put, and now reads back too |
| A listing, though no snapshot, shows every object that exists throughout it. So it showed at least the version that was latest when it began | No longer so. A listing that stalls while more versions come can miss the old ones and their successors, and end on one of the first |

## Options for the third

| Option | Verdict |
| --- | --- |
| Prune by age | Makes a quorum depend on a clock |
| A floor, in an object that is overwritten | A late put lowers it, and each reading pays a request for each topic |
| One object, replaced by compare-and-set | Needs `If-Match`, which stores were never asked for, and a directory lacks |
| Keep the first 16 and the latest 16, and list twice once a topic is past the first | Built first, in f0ec281. Bounded, but no proof: both listings can be torn |
| **Keep the first 16 and every 64th, delete only below one of those, and list again after reading** | Chosen, in a51c2476. The folder grows by one object in 64 changes |

The first design failed a test that stalls the reader at every call and inside listings, while up to 100 versions are stored and pruned and a slow writer stores a pruned number again.
In 36 of 500 seeds it took that writer's members, which never counted, for the latest. In 243 it gave up with an error, which does no harm. The second is right in all 500.

## Why it is safe

Call every 64th version a milestone. Milestones are never deleted, and another version only once a later milestone exists. A reader lists, reads the highest version *m*, and lists
again. It starts over if that shows a milestone above *m*.

If it shows none, none existed when it began, since a listing shows what exists throughout it. So no version from *m* on had been deleted by then. The first listing therefore missed nothing
that was there at its start, and the object read was the first and only one stored under *m*. That is all that a reading promised before there was pruning.

- **An old disk** holds only logged members, which any stored version of the same or a higher number overrules. No old object is compared with them.
- **An old view** can at worst store its next number again. That lies below a milestone, so no reading ends on it.

A listing that ends among the first versions needs no second, since none of them is ever deleted. 0.4.0 lists once, so nothing is pruned before format level 2.

## Checks

`MembersPruningTest` has the torn listings, a removed node that returns with its first disk, and a leader that sleeps through 120 versions in the middle of a change. Simulated runs
are too short to reach a milestone, so the simulator was also run with one every 4 versions and only the first 2 kept: 200 seeds of the scenarios that change voters, lose or twin log nodes or roll the log back all passed.
