# A failed `init` left its retention to the next

Found by an independent test of the operator's tools.

**How it showed.** `init --retention 1d` failed on a store error. Run again without the flag, it said `formatted`, and the cluster kept points for a day.

**Cause.** The retention is stored before `cluster/spec`, and one that was already there was taken for that of a racing `init` which had won.

**Fix** (f211cf15). While there is no spec, the retention is replaced. The command that stores the spec then lengthens it to its own, in case a racing one asked
for less. The format level is also stored before the spec now: an `init` that stopped between the two left a new cluster at level 1.

**Test.** `CommandFilesTest.theRetentionOfAnInitThatFailedIsNotKept`, which fails without the fix. The race has no test.

**Cost.** Two more reads of the store at `init`.

**Considered and dropped.** Storing the retention only after the spec. An `init` that stalled between the two could then shorten the retention of a cluster in use.
