# Admitted writes ended in doubt though the log had room for them

**Found by** the simulator, with the store away and the log's disks nearly full. `FillingDisksTest`'s scenario had been noted to end in doubt for 4 seeds in 100. That could not be repeated:
the commit before 69724eb9 fails 40 of 100, and that one none. But with disks of unequal room and requests of drawn sizes, 3 of 1,500 runs did fail.

**Causes.** There were two.

1. A leader logs only what fits above its own reserve, and it handed over only to a follower with two reserves free. When all three disks crossed that line together, the fullest kept the lead for good.
2. A segment that is closed for room is kept for its uncommitted entries. Once they were applied they waited in memory for the next image, which never came, since no more was written. So the disk held every entry twice.

**Fix.** A leader that is short of room also hands over to a follower with over twice its spare room. A node that is short of room writes an image if only entries in memory keep a segment.

**Tests.** One for each cause in `FullDisksTest`. Both failed before. The drawn scenario then passed 2,000 seeds, where the code just before the fix failed one.
