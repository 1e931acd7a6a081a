Superseded by [backup tokens](../backup-tokens.md).

# A restore into a copy skips the erasures of an original that it cannot read

**Found by.** An independent test of backup and restore. The script of this name shows it on real processes, and its control holds. 0.5.0 has it too.

**How it shows.** A cluster is backed up, stopped and copied. The original goes on and erases a customer. While its store answers 503, `restore --match` into the copy exits with 0 and no warning, and the customer is back.

**Cause.** `CopyCheck.otherOrigin` takes any failure to read the store that was backed up for a move. The cluster then counts as the one that was backed up, and no other store is asked.
[`backup` has the same mistake](snapshot_in_originals_place_prunes_backups.md).

**Not tried.** Stopping whenever that read fails. By reading, it also stops a cluster that has moved and whose old store is gone, until its next backup.
The kind of failure does not tell the two apart: a deleted directory looks like an unmounted volume, and a service that was retired like one that is down.
Stopping only at a 5xx would close the script's case and leave those. A whole fix needs either that cost or a record of the move.

**Until then.** Give the original's store or URL as `--erasures-from`. With the store given so, the script's restore exits with 1 and the customer stays erased, and its control applies the erasure.
