# One replica matcher made a whole restore give copies

**Found by** an independent test of the fix for [match_restore_keeps_bad_value_in_gap](match_restore_keeps_bad_value_in_gap.md).

**How it showed.** With two `--match`, of which one names a replica, the other's pairs came back as copies too. A bad value that the restore should have replaced stayed.

**Cause.** `BackupScan` decided once for all selections.

**Fix.** It decides for each. Those with no replica matcher go first, so a series that both kinds select comes back as one.
Refusing the mix would have broken commands that 0.7.0 took. Writing such a series in both ways lets b's sample replace a's where their timestamps are equal.

**Test.** `BackupScanTest.onlyTheSelectorThatNamesAReplicaGivesCopies`.
