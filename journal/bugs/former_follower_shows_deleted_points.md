# A delete does not wait for a follower of an earlier controller

Fixed since: see [who-may-serve.md](../who-may-serve.md).

**Found by** an independent test of deletes, on real processes. 0.5.0 has it too.

**How it shows.** The active controller has `--followers 1` and its standby 0, against the manual's advice. A partition cuts off the first with a follower and a gateway. The standby answers a delete
with 204 within 2 s, and a follower read through that gateway then shows the deleted point.

**Cause.** `DeleteKeeper` outwaits a storage node's lease only if its own controller has `--followers`. A node that is cut off keeps the orders that it last had.

**What was tried,** in a362dca6, and undone. The wait did not depend on the option, and the script held. An independent test found three costs for clusters that never had followers:

- Once a storage node had been forgotten, each delete took 5.6 s in place of 0.26 s, for good.
- In that wait, a change of controller [ran deletes twice](delete_runs_twice_after_takeover.md).
- With `--failure-timeout 30s`, a hung node that held nothing made a delete take 30 s (`delete_waits_whole_failure_timeout`).

The first two need only default options and ordinary events, so they were judged worse than this bug.

**Wrong guesses.** That a controller need wait only early in its term. The log nodes or the store renew the lease, so a follower that hears no controller serves for any
length of time: the simulator showed it a minute after the takeover. Nor does the present placement tell, since it drops a follower that is down.

**Not built.** A stored mark that the cluster has had followers.

**Test.** The script of this name.
