# `restore --match` applied the receiver's plain deletes

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** 20 of 40 series arrived, with exit code 0 and no word of a delete. The receiver had once deleted the others, and never purged.

**Cause.** A restore looks in the audit for deletes that await their purge and have left the settings' list. It looked in every cluster's audit, and took any delete whose id fell into that gap.

**Fix.** 2aee8096, with [the receiver's older erasure](match_restore_applies_older_erasure.md). Only the backed-up cluster's own lines can fill the gap.

**Test.** `OtherClustersErasuresTest.itsPlainDeleteIsNeitherAppliedNorHandedOn`, which fails without the fix.

**Cost.** None.
