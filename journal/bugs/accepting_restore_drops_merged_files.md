# `--accept-data-loss` took merged files for lost

**Found by.** An independent test of the object store, on real processes.

**How it showed.** A running cluster merged a region's files during the restore. It warned that they were missing, and exited with 0 without their points.

**Cause.** The option swallowed the failure by which the copier learns to look for a newer manifest.

**Fix.** cfd49caf. A loss is accepted only if the region is not retired, and has the same newest manifest or one that still lists the file. Otherwise the copier goes on from the newer. The choice to go back a manifest is checked likewise.

**Test.** `CopyBesideOthersTest.aRestoreThatAcceptsLossFollowsAMerge`, whose case of a data file fails without the fix.

**Cost.** A few small reads for each lost file.

**What failed, and what is left.** Starting again whenever there is a newer manifest would never accept a damaged file in a busy region. `aRestoreThatAcceptsLossLeavesOutADamagedFileOfARegionThatHasFlushedSince` holds that case.
