# A delete during a backup is undone only in the regions copied before it

Open.

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** A delete came after the backup's flush and before it read the region's manifest. `restore --match` warned, and brought back 0 of 10 series.

**Cause.** A backup takes each region at its own moment, and that manifest already has the tombstone.

**Why it is open.** No fix was built. Dropping the tombstone would give back only what no merge has rewritten. A fix must keep every region's manifest and files from the backup's start, which holds up all sweeps for as long as it runs.

**Test.** The script `delete_during_backup_is_undone_in_part`, which is expected to fail.
