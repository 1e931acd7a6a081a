# Idle topics refused the latest disks after a start on old ones

Found by an independent test. 0.5.0 has it too.

**How it showed.** The whole cluster started once on old log directories, with no writer. With all three latest back, 11 of 12 topics said that they were behind `log/progress/N`.

**Cause.** Idle topics passed on the old disks. The storage node and the controller claimed their regions, and the leaders noted the new epochs in the store.

**Fix** (5aaa3db6), **test and cost.** Those of [the idle topic that took a write](known_idle_topic_serves_from_old_disks.md): it now logs nothing, claims included.

**Not done.** To leave epochs out of the note would also have let the latest disks pass. But a later epoch is real proof of a rollback, and the controller writes to topic 0 in any case.
