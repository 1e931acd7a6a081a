# The runbook's export and import undid a flushed correction and a delete

Found by an independent test of the loss of a zone.

**How it showed.** The surviving log node had lagged. The topic asked whether it had served from other disks, which it had, so the operator exported, discarded and imported. A meter went back from 12 to 999, and a deleted one returned. sites.md said to replay in the same case.

**Cause.** The export began at the disk's own checkpoint, and so held entries that the store had since overwritten. And the question was the wrong one: a replay is unsafe only if other disks *stood in* for these.

**Fix.** `FlushedChanges` compares each exported point with the region's newest manifests, and with the audit's deletes since the disk's checkpoint. A point that would change a stored value, or that such a delete covers, goes to a second file, `FILE.doubtful`. If the store cannot be read, all do. The command, the runbook and sites.md now ask and answer alike.

| Option | Verdict |
| --- | --- |
| Leave out the entries up to the newest manifest's sequence | Not built. After a rollback two histories use the same sequences, so it would drop writes that no manifest has, and keep later-numbered ones that are older than a flushed value |
| **Compare contents** | Chosen. It needs no guess at the history |

**Cost.** The export reads the stored points of each batch's range of time. A true correction of a flushed value is also set apart, since nothing tells it from an outdated one.

**Left.** The export reads the store, so it cannot see writes that are unflushed in a cluster that serves again. The runbook says to flush first.

**Tests.** `RunbookTest.anExportUndoesNoFlushedWriteOrDelete`. `writesOfAnotherHistoryAreExportedAndNotReplayed` expected the import to replace the flushed 9 with 4, and now expects the 9 to stay and the 4 to be set apart.

An independent check found `writesOfAnotherHistoryAreExportedAndNotReplayed` stricter: every exported line must now be stored, where one was excused.
