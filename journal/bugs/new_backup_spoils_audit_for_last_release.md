Superseded by [backup tokens](../backup-tokens.md).

# The first backup after the finalize spoilt the older ones for 0.5.0

**Found by.** An independent test of [3275dace](delete_before_finalize_audited_in_clear.md), which caused it.

**How it showed.** 0.5.0 made a backup, erased by a regular expression, and made another. After the upgrade and one more backup, 0.5.0 could not restore the first, and could not list the second's audit.

**Cause.** All backups in a store share its copy of the audit, and the new backup masked that. A restore is the only way back after a finalize.

**Fix** (2f89f9f1). A backup masks its target's audit only if the oldest sound catalog there is of format level 3.

**Test.** `AuditAfterFinalizeTest.aBackupLeavesTheAuditReadableForThoseOfTheLastRelease`, which failed without the fix. The test of masking now prunes the older backups first. The script holds.

**Cost.** Such expressions stay in clear in the target [for as long as it keeps those backups](backup_catalog_keeps_clear_expression.md). Each backup reads one more catalog.

**What is left.** An erasure that the target [first learns of after the finalize](backup_copies_masked_page_for_last_release.md) arrives masked.
