# After a forced recovery, 204 meant one copy

Found by an independent test of the log.

**How it showed.** A topic was forced on with one survivor, and one new log node was started. It never got a replica. The survivor acknowledged 400 points alone, and lost them with its disk.

**Cause.** One voter is its own quorum, and nothing held clients back. The controller adds replicas only if it can reach three.

**Fix** (33c9b053). A topic serves only while the store shows two voters or more, and no unfinished forced recovery. A lone leader takes in any other log node by itself, as the survivor of a pair does, and promotes it once it has
every entry. If the leader has gaps of its own, keeping up is enough. The controller adds the third as before.

**Not chosen.** Serving the controller's region alone, so that it could choose the partner. Its records would have one copy, and batches mix regions.

**What went wrong.** The first version found a new node only after a minute, since the leader had no reason to read the list of nodes again. The test caught that.

**Test.** `HistoriesTest.aLoneSurvivorAcknowledgesNothingUntilItHasTakenInASecondNode`. `RecoveryTest.anOperatorCanForceALoneSurvivorToGoOn` wrote to a single voter, which is the bug. It now starts its new node before it writes, and asserts the same.

**Cost.** With one log node there are no writes and no leader's reads. Any second one ends that, on an empty directory too.
