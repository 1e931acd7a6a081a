# Open: `known_storage_cut_from_log_leader`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_storage_cut_from_log_leader.py) shows it, and the finder's note follows.

- Kind: hang, one ordinary fault
- Promise: P8, W5, M4
- Trigger: one link, storage node to the log leader, drops all packets for 60 s.
- Expected: writes resume within 10 s, by a failover or a new log leader.
- Got: 0 of 120 shuffled writes are taken (503, "log topic that is nearly full or does not answer"). Every node is `up` and /admin/problems is empty.
- Runs: showed in 3 of 3; the control held in 1 of 1. Commit 835166c9.
- Cause: StorageNode.logSilent (line 249) is true only when NO log node answers; Roster (line 160) has no other test. Followers do not forward appends.
- A fix would have to: report silence for each topic, and fail the regions over or move the lead (or relay through a follower); list it as a problem.
- Same mistake elsewhere: RollCall.judge for gateways.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 72 s.
