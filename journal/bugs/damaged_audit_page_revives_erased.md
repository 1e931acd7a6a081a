# Open: a damaged audit page lets a restore bring erased points back

Found by an independent test of the fix for [lost_audit_page_forgotten](lost_audit_page_forgotten.md). 0.7.0 has it too.

**How it showed.** A page was damaged before any backup had copied it. The backup failed, and the operator deleted the page as told. A restore of an older backup then brought the erased customer back, and asked nothing.

**Cause.** Backups remember only lost pages that an earlier catalog listed. That fix had also changed the message to promise that restores would ask, which is false here. It says again that the erasures are forgotten.

**Test.** The script `damaged_audit_page_revives_erased`, which is expected to fail.

**Not yet tried.** The failing backup has seen the page's key, and could leave a note of it in the target.
