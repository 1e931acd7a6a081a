# A restore from an old backup ignored a matcher on the replica

**Found by** an independent test. `{replica!="a"}` brought back a's deleted samples.

**Cause.** Selectors were compiled for the backup's format level, though its files had marks.

**Fix** (b0ce3481). A matcher is on the replica if it names the backup's label or the receiver's, at any level. One on a former label is refused, as in a delete.

**Test.** `PairToolsTest.aRestoreSelectsByTheReceiversLabelThoughTheBackupHasNone`. The script upgrades straight from 0.6.0, which this release cannot do.
