Superseded by [backup tokens](../backup-tokens.md).

# A snapshot older than the latest backup pruned the original's backups

**Found by.** An independent test of [the first fix for copies](copied_cluster_prunes_originals_backups.md), on real processes.

**How it showed.** A running cluster was frozen and copied, as by a snapshot of its volume. It went on, took a point and was backed up. The copy was then started, flushed three times and was backed up with `--keep 1`. That exited with 0, and a restore lacked the point.

**Cause.** The first fix took it that an original starts its log nodes again after a copy. After a snapshot it does not.

**Fix, test and cost.** 5fd804b9, as for [a fresh copy](fresh_copy_prunes_originals_backups.md). The test's copy is of a stopped cluster, whose original likewise has no later start. The script that froze one holds with the fix.

**Left.** [The same snapshot under the original's path](snapshot_in_originals_place_prunes_backups.md).
