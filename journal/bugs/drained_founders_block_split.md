# Two drains returned while a split was naming their nodes as founders

**Found by.** An independent test of a cluster that changes shape, on real processes. 0.5.0 has it too.

**How it showed.** A split chose two idle spares for a new topic, and the store took 5 s over its settings. Meanwhile both drains returned, and the operator stopped the nodes. The topic was never born, and the split hung.

**Cause.** A founder counts as holding a replica only once the settings name it.

**Fix** (3dc3161d). A log node's drain is not answered while a split is being stored. That was too wide, and is [now limited to the founders that it proposes](drain_waits_for_finished_split.md).

**Test.** `NewTopicTest.aDrainWaitsForASplitThatMayBeNamingItsNode`, which failed without the fix. The script holds.

**Cost.** Such a drain takes longer by one put.

**What is left.** A put that has failed [can have landed](drain_returns_beside_unanswered_split.md), which is open. By reading, it or a deposed controller's can also land after the drains. `status` then [names the founders](unborn_topic_stops_backups.md), and starting them ends it.
