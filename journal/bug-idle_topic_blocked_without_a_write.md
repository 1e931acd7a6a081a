# Open: `idle_topic_blocked_without_a_write`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/idle_topic_blocked_without_a_write.py) shows it.

- Kind: hang, until `force-recovery --accept-data-loss`. A wider trigger for `known_idle_topic_serves_from_old_disks`, and what is left of `rolled_back_log_beats_latest`.
- Promise: docs/runbook.md, Lost quorum (put the latest directories back; only a topic that "took writes meanwhile" must be forced, "so stop the writers first").
- Trigger: several topics, some idle since the copy. The whole cluster starts once on old log directories, with no writer. All three latest directories are put back.
- Expected: every topic serves.
- Got: 11 of 12 topics, topic 0 among them, say "its log is behind the object store, which holds log/progress/N".
- Runs: showed in 1 of 1, and in an earlier draft; the control held in 1 of 1.
- Cause (read): an idle topic passes RollbackGuard on the old disks, the restarted storage node and controller claim its regions, and the leader notes the higher epochs in the store.
- 0.5.0: has it too (1 of 1).
