[Fixed in 0.9.0](../log-rejoin.md#room-for-a-restart). This note is from before that.

# Open: two full followers stop a topic whose leader restarts too

**Found by.** It is what [an earlier fix](full_followers_stop_topic.md) left. [Its script](../../testing/known-bugs/scripts/fixed/full_followers_stop_restarted_topic.py) shows it. No data is at risk, and freeing space ends it.

**Cause.** The restarted leader has a large append that neither follower has room for, and each must take the best log before it votes.

**Why the append cannot be dropped.** It may have been committed with a follower that has since come back on an older disk. One old disk is tolerated, and the three disks then look just as they do here.

**Not tried.** The followers could vote without the append, and the region flush it from the one copy. That would let a single disk decide what is committed, which no other rule does.
