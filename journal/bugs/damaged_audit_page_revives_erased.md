# A damaged audit page let a restore bring erased points back

Found by an independent test of the fix for [lost_audit_page_forgotten](lost_audit_page_forgotten.md). 0.7.0 has it too.

**How it showed.** A page was damaged before any backup had copied it. The backup failed, and the operator deleted the page as told. A restore of an older backup then brought the erased customer back, and asked nothing.

**Cause.** Only catalogs said which pages there had been. A page that no backup had copied left no trace, whether it was deleted or lost.

**Fix.** From format level 5 each page names the one before, and the settings name the last. A restore asks about any named page that no store has, unless all its lines are from before the backup.
Two lost neighbours hide the older one, but whichever restore needs that also needs the newer.

Older pages are in no chain. So a backup that finds no sound copy of a page leaves an empty object in its target before it fails. Those objects replace the list of lost pages in the catalog.

**Tests.** `BackupTest.aDamagedAuditPageThatNoBackupHadIsMissedOnceItIsDeleted` and `anAuditPageThatNoBackupSawIsMissedByItsSuccessor`, and `ErasureTest.everyPageOfTheAuditIsNamedByTheNextOrByTheSettings`.

**Cost.** 41 bytes in each page and in the settings.

**Not chosen.** A list of all pages in the settings would grow with every purge, and goes to every node. A count would hide a loss behind a page that was stored twice, as after a controller's crash.

**What is left.** A page from before the finalize that the store loses whole, before any backup has seen it, still leaves no trace, as `audit_lost_before_finalize` shows. A chain before the finalize would be an interim encoding, and a controller of 0.7.0 would break it.
