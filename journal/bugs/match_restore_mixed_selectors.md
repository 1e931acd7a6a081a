# Open: one replica matcher makes a whole restore give copies

Found by an independent test of the fix for [match_restore_keeps_bad_value_in_gap](match_restore_keeps_bad_value_in_gap.md).

**How it showed.** With two `--match`, of which one names a replica, the other's pairs came back as copies too. A bad value that the restore should have replaced stayed.

**Cause.** `BackupScan` decides once for all selections.

**Test.** The script `match_restore_mixed_selectors`, which is expected to fail.

**Not yet tried.** It could refuse the mix, or decide for each selection.
