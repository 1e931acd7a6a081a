# An old disk could not be exported after a failover

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** The export had 1 of 2,001 points, if the first entry was provisional.

**Cause.** It borrowed a table only while it had none, and provisional numbers made one.

**Fix.** b5f0dcf1. It tries at each new numbering, and takes a table whose texts, with the provisional ones, have the entry's checksum.

**Test.** `TableTest.anOldLogWithProvisionalEntriesIsExported`.

**Cost.** None.
