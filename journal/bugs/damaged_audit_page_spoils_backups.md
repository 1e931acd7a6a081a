# A backup copied a damaged audit page over the good one

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** One bit of an object in `cluster/audit/` was flipped. The next backup exited with 0, and then every restore from that target failed with "skerry-audit is damaged".

**Cause.** `Backup.copyAuditLog` replaced any copy that differed, and decoded neither. All backups in a target share the pages.

**Fix.** 2aee8096. A sound copy is never replaced. A missing or damaged one is replaced only by a sound page, and with none the backup fails and names it. `--verify` names the
page. A restore looks for a sound copy in every store that it learns erasures from, and with none [stops](known_restore_brings_back_erased.md).

**Test.** `BackupTest.aDamagedAuditPageNeverReplacesASoundCopy`, which fails without the fix. The script's last restore has lost its cluster's store, and now needs
`--accept-unknown-erasures`.

**Cost.** A cluster with a page that is damaged everywhere cannot be backed up until an operator deletes the page.

**Not chosen.** Letting `--accept-data-loss` pass a damaged page. Someone who accepts lost points has not agreed that erased ones return.
