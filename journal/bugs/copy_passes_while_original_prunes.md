Superseded by [backup tokens](../backup-tokens.md).

# A copy passed for the original while that pruned

**Found by.** An independent test of 5fd804b9.

**How it showed.** The original's `--keep 1` replaced the only catalog between a copy's listing and its read. The copy was accepted, and deleted the original's backup.

**Cause, fix (06f79f70), test and cost** are those of [the restore that skipped erasures](restore_beside_prune_skips_erasures.md). This script holds too.

**What is left,** by reading. A copy still passes if the only catalog is damaged, or if both make their first backups at once.
