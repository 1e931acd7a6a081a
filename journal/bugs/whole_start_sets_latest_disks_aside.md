# After a whole start on old log disks, two of the latest were not enough

Found by an independent test of [the fix for ties](latest_disks_set_aside_for_old_one.md), 66a4382f.

**How it showed.** The whole cluster started once on old log directories, with no client. With the latest directories of two nodes back, nothing was served, and topic 0 could say that
their disks "are empty or damaged". 0.5.0 also serves nothing in this case.

**Cause.** Topic 0 had no proof of its own, so the controller wrote to it on the old disks. That log then had more entries, and the two latest gave way to it.

**Fix** (5aaa3db6), **and cost.** Those of [the idle topic that took a write](known_idle_topic_serves_from_old_disks.md). The old disks gain no entry, so there is no second history. `Fork` is unchanged.

**Test.** `WitnessesTest.anIdleTopicLeavesOldDisksAloneUntilTheLatestAreBack`, with one, two and three disks put back. Each fails without the fix.
