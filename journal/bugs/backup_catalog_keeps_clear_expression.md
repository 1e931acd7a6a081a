Superseded by [backup tokens](../backup-tokens.md).

# Backups from before the finalize keep a delete's expression in clear

**Found by** reading, as what [the masking at the finalize](delete_before_finalize_audited_in_clear.md) left. An independent test showed it on real processes.

**How it shows.** A delete by regular expression ends before the finalize, and a backup follows. Its catalog, or the target's page of the audit, has the expression until the older backups are pruned.

**Cause.** 0.5.0 can restore past an erasure only if its expression is in clear.

**What was tried.** Masking the target's pages [spoilt those backups for 0.5.0](new_backup_spoils_audit_for_last_release.md), and was undone. Rewriting catalogs would do the same. Pruning the backups ends it.

**Test.** The script of this name.
