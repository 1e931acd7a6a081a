# An idle topic went on from old disks if one node of the busy topic was late

**Found by.** An independent test of [the fix for idle topics](idle_topic_on_other_log_nodes.md), which left it.

**How it showed.** Six log nodes started on old directories, one of them 12 s late. The idle topic took a write.

**Cause.** The busy topic's two running voters could not be judged without the third, so they said nothing.

**Fix.** Each says if its own log is behind the store. Two such voters count as a rollback, since a commit is on two disks.

**Test.** `OtherTopicsTest.soItDoesWhileOneOfTheBusyOnesNodesIsDown`.

**Cost.** A lagging voter and an old disk beside a dead node look the same. Other topics that start then wait for that node too.
