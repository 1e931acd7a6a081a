# A restored void takes a correction that is written beside the restore

Open.

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** A correction to 77 was written while a proxy held the restore's import. The restore exited with 0, and the replica's 2 showed.

**Cause.** `RestoredVoids` looks for corrections before it sends a void, and the two steps are not atomic. Only data from before format level 6 has voids.

**Why it is open.** No fix was built. [The two that would close the gap](restored_void_takes_later_correction.md) were rejected. A second look cannot tell, since the void has replaced the correction by then.

**Test.** The script `restored_void_takes_racing_correction`, which is expected to fail.
