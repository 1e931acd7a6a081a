# A stray file stopped every node's start, or every restore

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** With a `Thumbs.db` in `formats/levels/` no node started. In `formats/nodes/` it failed `upgrade`. In `cluster/audit/` it was backed up, and then no backup restored.

**Cause.** `LevelStore`, `AuditLog` and the backup took every object in those folders for their own.

**Fix.** 2aee8096. Each matches its keys against their pattern. A stray that an earlier release copied into a target is ignored there too.

**Test.** `BackupTest.strayFilesStopNothing`, which fails without the fix.

**Cost.** None.
