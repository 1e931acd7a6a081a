# A lost page of the audit was forgotten

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Both stores lost the audit's pages, and a restore of an older backup rightly stopped. After one more backup, the same restore brought an erased customer back without a word.

**Cause.** A catalog listed only the pages that existed, and a restore goes by the latest catalog.

**Fix.** Each catalog also lists the pages that an earlier one had. A restore asks about those whose last line is later than its own backup, so newer backups restore as before.

**Test.** `BackupTest.anAuditPageThatBothStoresHaveLostIsMissedByEveryRestoreFromBeforeIt`.

**Cost.** One setting in the catalog, which 0.7.0 ignores.

**Since then.** A page that no backup had seen left no trace. [Its fix](damaged_audit_page_revives_erased.md) replaced the list.
