Superseded in part by [what a restore asks](../restore-asks.md).

# A restore beside `backup --keep 1` skipped the cluster's erasures

**Found by.** An independent test of d31b9c08, which had missed this reader. 0.5.0 has it.

**How it showed.** A backup ended between a restore's listing of the catalogs and its read of the only one. The restore exited with 0, and an erased customer was back.

**Cause.** `Backups.latest` was empty if the listed catalog had just been pruned, and the restore took that to mean that there was no store to ask.

**Fix** (06f79f70). `latest` gives up only when two listings in a row agree.

**Test.** `OvertakenListingTest.theLatestBackupIsFoundThoughAnotherReplacesIt`, both of whose cases failed without the fix. The script holds.

**Cost.** One more listing where there is no sound backup. Two listings in a row that are each emptied by a replacement would still pass for none.
