# A restore silently revived an erasure of which 0.8.0 kept no record

**Found by** the author of an earlier fix, by reading, and shown by an independent test of that fix.

**How it showed.** 0.8.0 erased `_measurement="smart_meter" AND customer="jane"` after the points had expired. A restore brought them back, and asked nothing.

**Cause.** With an underscore in the measurement, no series was surely meant. 0.8.0 found none that was in doubt, answered 204, and stored nothing. A bucket `a/b/c` that meant the db `a/b` does leave a line, but its digest spans two labels, which `Unmasker` cannot match.

**The erasure cannot be applied.** The store and the backups are the same as if the delete had never been sent. Any restore that left Jane out would also leave her out where nobody had erased her.

**Fix.** The restore stops before it writes anything, where such an erasure is possible:

- The backup is from below format level 6.
- The cluster has had a retention, or an unpurged delete from before level 7 came after the backup. Otherwise it still had the points, and 0.8.0 would have refused the delete.
- The selected points include a series with a `db` and two underscores in its name, or a `db` with a slash.

It names some of those series, and `--accept-unknown-erasures` restores them.

**Cost.** Most such restores had no such erasure, and now need the option. A search of the backup's labels for each.

**Not chosen.** Asking only about points that have expired by now. The period is lengthened before such a restore, so today's cutoff says nothing.

**Test.** `BackupScanTest.anOldBackupsSeriesThatMayHaveBeenErasedWithoutARecordAreNamed`.
