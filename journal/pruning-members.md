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
| A listing, though no snapshot, shows every object that exists throughout it. So it showed at least the version that was latest when it began | No longer so. A listing that stalls while 16 more versions come can miss the old ones and their successors, and end on one of the first |

## Options for the third

| Option | Verdict |
| --- | --- |
| Prune by age | Makes a quorum depend on a clock |
| A floor, in an object that is overwritten | A late put lowers it, and each reading pays a request for each topic |
| One object, replaced by compare-and-set | Needs `If-Match`, which stores were never asked for, and a directory lacks |
| **Keep the first 16 and the latest 16, and list twice once a topic is past the first** | Chosen, in f0ec281 |

A listing that ends among the first versions is right, since none of them is ever deleted. Otherwise the higher of two listings counts. That is not a
proof: both can be torn, if a node stalls inside each while one topic changes its members 16 times. 0.4.0 lists once, so nothing is pruned before format level 2.

## Checks

After those 161 versions the folder held 32 objects, and every point of a load that ran meanwhile was read back. Simulated runs are short, so the
simulator was also run keeping 2 in place of 16: 232 seeds of the scenarios that change voters, lose or twin log nodes or roll the log back all passed. Its listings are
snapshots, so only `MembersPruningTest` tears one.
