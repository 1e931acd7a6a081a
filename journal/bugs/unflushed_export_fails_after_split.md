# An old disk could not be exported after a split

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** A sound disk turned up after a forced recovery. Its region had split, and the export had none of its 100 points.

**Cause.** The export borrowed the region's newest table. A split deletes that, a new table replaces it, and it remembers only eight leaders.

**Fix.** b5f0dcf1. The recovery keeps a copy of each table, which only a purge deletes (`KeptTables`). See [the design](../tables-are-data.md).

**Test.** `TableTest.anOldLogWithProvisionalEntriesIsExported`, with a new table, and `PurgeTest.noManifestKeepsTheKeysOfABufferThatFilledUp`. The simulator's check that a split region leaves nothing behind now expects these objects, until a later delete is purged.

**Cost.** One object for each region and recovery.
