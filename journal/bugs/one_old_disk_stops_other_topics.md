# Open: one old disk and a late node in one topic stop the others

**Found by** an independent test of [the fix for idle topics](idle_topic_passes_one_late_node.md) (66959851), which caused it. That fix stays, since its bug lost writes.

**How it shows.** The whole cluster restarts. In topic 1, one follower died just before a flush, the other is on an old disk, and the leader is late.
Topic 0 is sound, but it and the controller serve nothing, and the error advises `force-recovery --accept-data-loss`. In the one run that tried it, the late node's return ended the wait with no loss.

**Cause,** by reading. `OtherTopics.onStandings` takes two voters that lack a commit as proof of a rollback. One may never have had it, and the other be the one old disk that is tolerated.

**Left to try.** Have the error name the late node in place of a forced recovery. The two cases may be impossible to tell apart until that node answers. No fix was tried.
