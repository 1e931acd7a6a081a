# A delete did not wait for a follower of an earlier controller

**Found by.** An independent test of deletes, on real processes.

**How it showed.** The active controller had `--followers 1` and its standby 0. A partition cut off the first with a follower and a gateway. The standby answered a delete
with 204 within 2 s, and a follower read through that gateway then showed the deleted point. 0.5.0 shows it too.

**Cause.** `DeleteKeeper` outwaited a storage node's lease only if its own controller had `--followers`. A node that is cut off keeps the orders that it last had.

**Fix.** a362dca6. The wait no longer depends on the option. The controller reads that option in only one other place, where it places followers.

**Test.** `CutOffNodesTest.norDoesOneThatAnEarlierControllerPlaced`, whose two cases fail without the fix. The script holds with and without `--control`.

**Cost.** Without followers too, a delete now takes 5 s longer while a storage node is down. As for a change of settings, a forgotten node counts, so the cost stays after a node is removed for good.

**Wrong guesses.** That a controller need wait only early in its term. The log nodes or the store renew the lease, so a follower that hears no controller serves for any
length of time: the test's second case deletes a minute after the takeover. Nor does the present placement tell, since it drops a follower that is down.

**What is left.** The cost. To spare clusters that never had followers would take a stored mark.
