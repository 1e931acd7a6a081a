# A restore forgot that a page of the audit was lost

Found by an independent test of the fix for [damaged_audit_page_revives_erased](damaged_audit_page_revives_erased.md). 0.7.0 has it too.

**How it showed.** A store lost an erasure's page. A restore that did not need the page made a successor. Restoring an older backup into that brought the erased customer back, and asked nothing.

**Cause.** A restore hands the surviving lines on as a new chain of pages, which has no gap.

**Fix.** From format level 5, it also puts the keys of all pages with no sound copy in the new cluster's setting `audit-gaps`. Later restores hand those on.
A restore of another cluster's backup asks about them. The successor's own backups never need them, since they are from before it began.

**Test.** `BackupTest.aLostAuditPageIsStillMissedAfterRestores`.

**Cost.** About 40 bytes of settings for each lost page.

**Not chosen.** The first new page could name the lost one as its predecessor. But it can name only one, and the successor's own restores could then stop for it.

**What is left.** A restore of data from before the finalize cannot store the setting.
