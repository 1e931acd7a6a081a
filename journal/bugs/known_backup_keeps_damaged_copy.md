# A backup kept a rotted copy without reading it

**Found by.** The journal or the manual admitted it. An independent test showed it on real processes at 835166c9.

**How it showed.** One bit was flipped in each copy, with size and time unchanged. `backup --keep 1` exited with 0, and its restore failed on a checksum.

**Cause.** To save reads, a run [trusted](../backup-damage-and-holds.md#damage) six sevenths of the copies that the backup before listed.

**Fix.** 2aee8096. `Trust` is gone, and every run reads every copy that it keeps.

**Test.** `BackupTest.damageThatNoListingShowsIsMendedByTheNextBackup`, which fails without the fix. It replaces a test that allowed seven runs.

**Cost.** A repeat reads the whole backup from the target, seven times as much as before. That is the work of `--verify`, and was not timed again. It reads no more from the cluster.

**Not chosen.** Reading everything only before a prune. A run without `--keep` would still exit with 0 and not restore.
