# A log follower that restarts on a full disk stays full

Open. **Found by** the author of [an earlier fix](bug-shed_append_leaves_log_full.md). An independent test showed it on real processes.

**How it shows.** The leader has logged one large append when other files fill both followers' disks, and one restarts. Writes come back on two replicas. The third has no byte free, and recovers only once an operator makes room.
`status` says to wait for it, and does not name the disk.

**Cause,** by reading. A recovery copies the uncommitted append whether or not it fits.

**Not tried.** A recovery could wait while the append exceeds the free space, since the leader soon sheds it.

**Test.** The script of this name.
