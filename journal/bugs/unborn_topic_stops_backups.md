# A new topic without two of its founders stopped every flush and backup

**Found by.** An independent test of the runbook and of backups, on real processes.

**How it showed.** A split added a topic, and two of its three founders died before its birth. Writes and reads went on, but `POST /admin/flush` and `backup` never ended.

**Cause.** A flush of all regions asked the log about the split's children too, and their topic could not answer. [One dead founder](founder_dies_before_new_topic.md) had been provided for.

**Fix** (766d780a). A flush leaves out the children that no node has ever been given, if their topic waits for dead founders. They hold nothing, since their parents still serve. `status` names the founders and the way out.

**Test.** `NewTopicTest.twoDeadFoundersAreNamedAndHoldUpNoFlush`, which failed without the fix.

**Cost.** None on the write path.

**What is left.** Splits wait until the founders are started again, if only on empty directories. Until then they cannot be forgotten. A split that 0.5.0 left in that state has placed its children, so it still holds up flushes, and `status` takes its topic for one that has lost its quorum.
So does one whose founders [die just after its children are placed](placed_children_stop_flushes.md).
The new advice was at first [given for a used topic too](status_calls_used_topic_unborn.md).
