# Open: `hung_disk_keeps_its_vote`

No fix has been tried. [Its script](../testing/known-bugs/scripts/hung_disk_keeps_its_vote.py) shows it, and the finder's note follows.

- Kind: hang of a whole topic, and of the controller if it is topic 0. Promises: L3, L4, W4; docs/promises.md: What costs time ("If they failed over 5 s apart, a spare log node stands in within seconds").
- Trigger: four log nodes. One follower's disk hangs (a frozen file system), while its process lives. 40 s later, which is four times `--replace-log-after`, the other follower is killed.
- Expected: the first is demoted or replaced, as it is when it hangs whole, and writes resume within seconds of the second failure.
- Got: after 40 s without one sync it is still a voter, is listed in `in_sync`, and answers 200 on `/ready`. So every 204 rests on the other two. `/admin/problems` only calls it slow. After the kill no write is acknowledged
  in 60 s, beside an idle spare. Even then no problem is `blocking`: it says "One more failure could stop writes to log topic 0". A disk that fails every write (`--read-only`) ends in the same outage.
- Runs: 2 of 2, and 1 of 1 with `--read-only`. Control (SIGSTOP of the first node): holds; writes resume in about 1 s.
- Cause: `Progress.onAnswer` resets `silentTicks` on any answer, whether or not `durable` moves, and `Reconfiguration.removeSilentVoter` demotes only the silent. `Progress.inSync` allows a lag of 4 MiB however old it is,
  and `ReplicaReport.waiting` knows only of writes that fail, not of one that never ends. `TopicKeeper.choose` repairs only for nodes that are drained or down. Once the second node is dead, no change of members can commit.
- A fix must treat a voter whose durable index stands still behind the leader's for some seconds as silent: not in sync, not ready, demoted, and replaced after `--replace-log-after`.
- Same mistake: `canDoWithout` and the controller's "fewer than three replicas are in sync" trust the same `inSync`. A rolling upgrade that waits for `/ready` would go on to stop a second node (read, not run).

Found by an independent test of the log and the write path. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 110 s.
