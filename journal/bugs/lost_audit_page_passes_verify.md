# A target that had lost an audit page passed `--verify`

**Found by.** An independent test of 2aee8096, on real processes at ed22081c.

**How it showed.** With the page gone and the cluster lost, a restore of an earlier backup warned only of erasures after the latest backup, and brought back a customer erased before it.

**Cause.** No catalog listed the pages, so only those that a listing showed were looked at.

**Fix.** e0ac8349. A catalog lists the pages. `--verify` names one that the latest catalog lists and the target lacks, and a restore stops for it unless another store has it. With `--accept-unknown-erasures` it names the page and goes on.

**Test.** `BackupTest.aLostAuditPageIsMissedUntilTheNextBackupCopiesItAgain`, which fails without the fix.

**Cost.** About 40 bytes of catalog for each page. The list travels as the setting `backup-audit`, which earlier releases pass over. It names its cluster, since their restores hand it on.

**What failed, and what is left.** Nothing misses a page if an earlier release made the latest backup. A page that both the cluster and the target have lost is forgotten by the next backup, since deleting it from both is the documented way past a damaged one.
