# Backup and restore

How a backup knows its cluster is superseded by [tokens](backup-tokens.md).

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

[The manual](#runs-with-real-processes) has the times. The count of requests decides them more than the bytes: on MinIO a
repeat that copied nothing took 16 s for 240 regions and 1,418 files, and 2 GB in 188 files took 14 s. Each region costs a
listing and a manifest in both stores. Skipping unchanged regions would save the target's half, but a repeat would then no
longer notice a lost copy.

`RESTORE` passed 900 seeds. Of 40 seeds, taking the oldest manifest fails 28, pruning shared files 5, and giving up when a
file is merged away 1.

## Since 0.5.0

Pinning files, rejected above, turned out to be needed. See [damage and holds](backup-damage-and-holds.md), and
[restoring points and applying erasures](restore-and-erasures.md).

## Runs with real processes

One run each, with every process on a 32-core machine that other work kept at a load of 60 to 130.
Times include the command's start and the flush.

| Cluster | Copied | Backup | Repeat, nothing new | Restore |
| --- | --- | --: | --: | --: |
| 8 regions under load, MinIO to MinIO | 41 files, 0.4 MB | 6 s | 6 s | 6 s |
| 240 regions under load, MinIO to MinIO | 1,250 files, 98 MB | 32 s | 16 s | 17 s |
| 48 regions of long strings, a directory to MinIO | 188 files, 2.0 GB | 14 s | 7 s | 6 s |
| 12,000 regions, a directory to a directory | 12,000 files, 5.5 MB | 23 s | 15 s | 17 s |

The first two are `BackupAndRestoreTest`, the second with `-Dskerry.full`: up to 500,000 points/s and two
moves a second, with no client error. Its 92M points were all read back, after a restore from the
backup and after one from the store alone. In the last two, exports before and after were the same.
