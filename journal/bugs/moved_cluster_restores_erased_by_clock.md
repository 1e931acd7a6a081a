Superseded by [what a restore asks](../restore-asks.md).

# `restore --match` brought erased points back into a moved cluster

**Found by.** An independent test of 5fd804b9, which caused it.

**How it showed.** `backup` ran on a machine whose clock was 10 minutes fast. The cluster moved, left its old store behind, and erased a customer. A restore brought the customer back.

**Cause.** Such a cluster cannot be told from a copy, and a copy's erasures count by the clocks.

**Fix** (06f79f70). For a cluster that may be either, an erasure counts if its id or the clocks say that it is later.

**Test.** `CopiedClusterBackupTest.aRestoreIntoAMovedClusterLeavesOutItsErasuresWhateverTheClocksSay`, which failed without the fix. The script holds.

**Cost.** If it is a copy, an erasure that it made just before the backup may count too. The restore names it, and `--undo-erasure` leaves it out.

**Not chosen.** Taking it for the same cluster, as before 5fd804b9: a copy and its original can give two erasures one id, and one would displace the other.
