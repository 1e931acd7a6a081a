# A restored cluster ran a delete again if a page of the audit had been lost

Found by an independent test of the fix that [stores pages twice](damaged_audit_page_lets_delete_run_again.md). 0.9.0 does not have it.

**How it showed.** One page was lost before its first backup, and its copy was sound. The backup and the restore succeeded, and a repeated `request_id` then took a newer point. With a damaged page the backup failed, said that no copy was sound, and advised deleting the page.

**Cause.** Only the controller read the copies.

**Fix.** A backup, and a restore that reads a cluster's store, list the copies too, and fall back on them. It costs one more listing. No independent test has tried this fix.

**Test.** The script, in `fixed/`.

**Tests that it changed.** `EarlierAuditTest` imitates an earlier release, but left a copy that only this one writes. `BackupCareTest` damaged a page and expected a refusal, though its copy was sound. They now remove or damage the copy too, and assert what they did.
