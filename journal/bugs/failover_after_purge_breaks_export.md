# A failover after a purge broke a slow export

Found by an independent test of the fix for [late_put_outlives_purge_and_restart](late_put_outlives_purge_and_restart.md), which caused it. No release has it.

**How it showed.** A region had a purge. Later it moved during a slow export, and was merged. Its new leader crashed, and the next one deleted the files that the export still read. The export broke off.

**Cause.** After a crash, a leader takes what no stored manifest names for a late upload, and deleted it whoever read it. But files that are spared for a reader outlive their manifest.

**Fix.** Such a leader first waits 10 s. It leaves to the ordinary sweep what its own readers hold, and what other nodes say meanwhile that theirs do. They now say so every 4 s, where it was 75 s by default.

**Test.** `PurgeTest.aFailoverAfterAPurgeLeavesALaterReaderItsFiles`, with the reader on the new leader and on another node.

**Cost.** An upload that landed while the region had no leader stays 10 s longer. A long read of a region that its node does not lead sends a reminder, and asks the log, every 4 s.
A reader whose node cannot reach the new leader in those 10 s [can still fail](cut_off_reader_loses_files.md). It never answers short.

**Not chosen.** Waiting for the old, rare reminders would keep an erased customer in the store for minutes.
