# Backup and restore

## The problem

In 0.3.0 a backup needed every node stopped, and a store without its log could not be opened at all.

## Choices

The alternatives were weighed on paper, and not built.

| Question | Chosen | Instead of |
| --- | --- | --- |
| Which manifest, without the log? | The one with the highest epoch and counter. It holds only committed entries, and all that its predecessor held | A commit marker for each flush; see [the high-water mark](log-behind-the-store.md) |
| Unflushed writes | Flush everything first | Copying the log, which would tie a backup to the log's format |
| Files merged away during the copy | Start that region again from its next manifest, and keep what was copied | Pinning files, which needs leases on every node, and lets a dead backup fill the store |
| The way to the store | Through a gateway, in ranges of 4 MiB | Opening the store directly, which needs its path or a second set of credentials |
| Earlier backups | Kept, unless `--keep` | Overwritten, so that a backup after a wrong delete would destroy the good copy |
| Starting the new log | The baseline that `force-recovery` uses | A second mechanism |

## What went wrong on the way

- The first draft of restore fell back to the manifest before when the newest lacked a file, since a failed upload can
  land after its files are deleted. But a store that has really lost the file looks the same, and the restore would have
  been short. It now fails, unless the loss is accepted.
- A restored manifest must lose its resend marks. The new cluster numbers its gateways from 1 again, and regions would
  acknowledge their writes as repeats without storing them. With the marks kept, 40 of 40 seeds fail.
- The first version computed a region's topic from the count of regions, so a test with a region that only a manifest
  names found it missing from the backup. The topic now comes from the manifest's key.

## Figures

[The manual](../docs/backup.md#measured) has the times. The count of requests decides them more than the bytes: on MinIO a
repeat that copied nothing took 16 s for 240 regions and 1,418 files, and 2 GB in 188 files took 14 s. Each region costs a
listing and a manifest in both stores. Skipping unchanged regions would save the target's half, but a repeat would then no
longer notice a lost copy.

`RESTORE` passed 900 seeds. Of 40 seeds, taking the oldest manifest fails 28, pruning shared files 5, and giving up when a
file is merged away 1.
