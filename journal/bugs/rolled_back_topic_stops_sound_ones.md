[Fixed in 0.9.0](../log-rejoin.md#an-idle-topics-own-proof). This note is from before that.

# Open: one topic's old disks stop sound topics that start with it

**Found by.** An independent test of [the fix for idle topics](idle_topic_on_other_log_nodes.md), whose cost it is.

**How it shows.** All log nodes restart, and only one topic's are on old disks. Topic 0, on other nodes, serves nothing either. Stopping the rolled-back topic's nodes ends the wait.

**Why the fix stays.** The sound topic's disks look the same if they are a snapshot from while it was idle, and then going on loses writes. Waiting loses none.

**Not built.** To wait only on disks that have missed a start would end this, but would no longer protect against snapshots of running nodes.

**Why no rule ends both.** Take two runs in which topic 0 is idle. In one, only topic 1's disks go back. In the other all do, to snapshots of running nodes. The store and every disk are the same in both, so topic 0 acts alike.
If idle topics logged and noted an entry every 10 s, they would have proof of their own, and `OtherTopics` could go. But snapshots from the last 10 s would then lose writes again.
