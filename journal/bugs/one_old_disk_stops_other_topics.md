[Fixed in 0.9.0](../log-rejoin.md#an-idle-topics-own-proof). This note is from before that.

# Open: one old disk and a late node in one topic stop the others

**Found by** an independent test of [the fix for idle topics](idle_topic_passes_one_late_node.md) (66959851), which caused it. That fix stays, since its bug lost writes.

**How it shows.** The whole cluster restarts. In topic 1, one follower died just before a flush, the other is on an old disk, and the leader is late.
Topic 0 is sound, but it and the controller serve nothing. In the one run that tried it, the late node's return ended the wait with no loss.

**Cause,** by reading. `OtherTopics.onStandings` takes two voters that lack a commit as proof of a rollback. One may never have had it, and the other be the one old disk that is tolerated.

**Mended.** The error advised `force-recovery --accept-data-loss`. It now names the other topic's nodes, and says to start them all (`OtherTopicsTest`).

**Why the wait stays.** Suppose that every log disk was copied before that flush, and topic 0 was idle afterwards. A start on those copies with the leader late has the same store and the same running nodes as this case.
There topic 0 must wait, or its new writes are lost when the latest disks are put back. Only the late node's disk differs.

**Its script can miss.** It held in one full run on a loaded machine, with no change to the log. The cause was not traced. It is now among the scripts that timing decides.
