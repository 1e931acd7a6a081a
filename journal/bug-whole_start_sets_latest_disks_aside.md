# Open: after a whole start on old log disks, two of the latest are not enough

Found by an independent test of [the fix for ties](bug-latest_disks_set_aside_for_old_one.md), 66a4382f. No fix has been tried.

**How it shows.** The whole cluster starts once on old log directories, with no client. With the latest directories of two nodes back, nothing is served, and topic 0 can say that
their disks "are empty or damaged". It showed in 3 of 3 runs, and the control held. 0.5.0 also serves nothing in this case.

**Likely cause,** not verified. The controller writes to topic 0 on the old disks, so that log has more entries, and wins before the rule for ties applies. The two that give way are then two empty disks.
