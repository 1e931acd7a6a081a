# A delete during a backup was undone only in the regions copied before it

**Found by** the author of an earlier fix, by reading, and shown by an independent test of that fix.

**How it showed.** A delete came after the backup's flush and before it read the region's manifest. `restore --match` warned, and brought back 0 of 10 series.

**Cause.** A backup took each region's newest manifest, which already had the tombstone.

**Fix.** If the newest has a delete from after the start, the backup takes the last manifest before that delete, but none older than its own flush's. That manifest and its files were live until the delete, so they last for the deletion delay after it. The backup looks at the settings every 15 s as it makes progress, and from the first such delete on it holds all regions with one object. The catalog notes the latest delete that any copied region has, so a restore warns only where something may be lacking.

**Cost.** None without a delete, but for that look. With one, nothing that is replaced is removed from the store until the backup ends, and purges that nobody asked for wait as long. A node of 0.9.0 ignores the hold.

**Not chosen.** Holding everything from the start, which every backup would pay for. Dropping the tombstone, which gives back only what no merge has rewritten. Starting again after a delete, which is consistent but has none of the points.

**Left,** each with the warning:

- `delete --purge` overrules the hold, as an erasure must.
- A delete that a region took before the backup's flush had ended, or a child of a split that was born after it.
- A backup that makes no progress for a whole deletion delay after the delete.

**Test.** `BackupTest.aDeleteDuringABackupIsLeftOutOfTheRegionsThatAreCopiedAfterIt`.
