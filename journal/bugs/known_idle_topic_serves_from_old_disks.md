# An idle topic went on from disks that another had shown to be old

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** The log nodes started on old directories. Topic 0 stopped, but topic 1, idle since the copy, took a write. With the latest directories back it was blocked until it was forced.

**Cause.** `RollbackGuard` judged each topic alone, and an idle topic has no proof of its own.

**Fix** (5aaa3db6). After a start, a leader logs and serves nothing while one of its `Neighbours` is behind: a topic whose voters are all among its own. A topic is behind only
if two of its disks are old, so the same then holds for this one. Each voter can judge a neighbour, since its recovery leaves it with the best log. It waits up to 5 s for
one that is not yet judged. A topic that has been seen to serve since the start, or is being forced, neither waits nor holds up others.

**Test.** `WitnessesTest`: five cases of the idle topic fail without the fix. `oneOldDiskStopsNoTopic` guards against a false alarm.

**Cost.** After a whole start, a topic serves when the slowest of its neighbours has been judged. After a rollback topic 0 stops with the others, so there is no controller until an operator acts.

**Left open.** With more than three log nodes, an idle topic that lacks a voter of every busy one still goes on. One old disk among its voters is proven at most, and a topic must survive that.
To stop all topics of a node, as the finder proposed, would stop healthy ones.
An idle topic also goes on, after the 5 s, if a voter dies before the busy one has recovered. The simulator showed this in 1 of 69 brief rollbacks, once they no longer waited 2 s after the last write.
The idle topic then demoted that voter, and the latest disks were older than its members.
