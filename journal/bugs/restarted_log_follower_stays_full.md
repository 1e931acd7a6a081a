# A log follower that restarted on a full disk stayed full

**Found by** the author of [an earlier fix](shed_append_leaves_log_full.md). An independent test showed it on real processes.

**How it showed.** The leader had logged one large append when other files filled both followers' disks, and one restarted. Writes came back on two replicas. The third had no byte free until an operator made room.

**Cause.** A recovery copied an uncommitted append whether or not it fitted. The journal then failed for good. The old segment could go only after a new index file, and that waits for the journal.

**Fix.** The recovery waits while the append would leave no room for checkpoints, as it does for committed ones. It stays in recovery meanwhile, so it has promised nothing. The leader soon sheds the append, or snapshots tell of flushes that free the disk.

**Not chosen.** The limit that a follower has, which keeps a sixteenth of the reserve. With the default reserve, two restarted followers with under 16 MiB free would then wait for ever over a few bytes. So half of what is free may always be used.

**Test.** `FullDisksTest.aRecoveryDoesNotCopy…` failed without the fix. A first version passed on the old code, because its small segments could be freed one by one.
