# Purges failed a slow backup

**Found by.** An independent test, on real processes at c41f74ae.

**How it showed.** Customers were erased one after another while a backup read through a slow link. After 20 erasures it exited with 1, saying that a file was missing from the source.

**Cause.** An operator's purge overrules holds, and every new start of a region counted towards the limit of 20.

**Fix.** cfd49caf. A start does not count if an object went missing while such a purge was under way.

**Test.** `CopyBesideOthersTest.aBackupOutlastsAnyNumberOfPurges`, which fails without the fix.

**Cost.** None.

**What failed, and what is left.** While every copy of a file is overtaken by another erasure, the backup goes on trying and does not end. To hold the file would hold up the erasure. Excusing one start for each purge was too few, since a purge rewrites a region in several steps.
