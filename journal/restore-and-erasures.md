# Restoring points, and applying erasures

What a restore does when in doubt is superseded by [a later record](restore-asks.md).

## The problem

Getting one meter back took a second cluster. And any restore brought back a customer who had been erased since its backup.
The two pull against each other: the usual reason to restore a meter is that someone deleted it.

## Choices

The alternatives were weighed on paper, and not built.

| Question | Chosen | Instead of |
| --- | --- | --- |
| Which deletes does a restore keep? | Those after which an operator asked for a purge | All, so that no mistake could be undone; or all that are purged, which is all after an hour |
| A mistake that a later `--purge` swept in | `--undo-erasure ID` | Losing it for good, though the backup has it |
| Where is the record? | The audit log, with digests of label values. A restore hashes the values in the backup's files to find them | Selectors encrypted to a key in the store of backups. That hides patterns too, but needs a key before the first erasure, and backups of 0.4.0 have none |
| Erasures after the latest backup | The catalog notes where the cluster's store is, and the restore looks there | Noting the gateway's URL, which fails once the cluster is stopped, and would send a token to an address read from a file |
| If that store is gone | Say so, and restore | Refusing, in the very case that backups are for |
| Applying them | A tombstone over each manifest, which the new cluster purges | Rewriting files during the copy, a second merge path |
| Reading points | The storage node's own read path, over the backup's files in place | A temporary cluster; or a gateway that reads the backup, and needs its credentials |
| Writing points | Exact JSON lines through `import`'s lanes | A new endpoint |

## What went wrong on the way

- The first rule was to apply a delete to every manifest that lacks its id. But in a restored cluster, a region that had no files never records
  the earlier deletes, so a backup of that cluster would lose later writes to the same series. A backup then noted how far deletes had finished when it began, and
  those were left alone. That was [wrong too](#a-lost-manifest).
- That note was first two new fields of the catalog, and `SchemaTest` refused them. It travels as a setting, and 0.4.0 still restores such a backup.
- Before format level 2, audit lines stay in the settings. So a restore also reads those of the latest catalog.
- A restore handed on every audit line that it had seen, those of the mistakes that it undid too. The new cluster's first `--purge` then made
  erasures of them, and a restore of its backups deleted the rescued points again, with all written since. Review found it, as no test restored twice. Such lines now stay behind.
- The new cluster's controller gave each restored erasure a second line, with no selectors, which could displace the true one in the next restore.

## A lost manifest

Leaving finished deletes alone trusts the newest manifest to be there. On real processes, with the manifests of a finished delete removed from the store, a restore brought back
50 deleted points, and a forced recovery from older log disks 100. A later `--purge` left them.

The first rule was the right one; what was wrong was the restored region that recorded nothing. A restore now gives every region a manifest, empty if need be, with the id of the
last delete (220bce29). A manifest that lacks a delete which reached its region is then always from before it. The same change keeps a node of 0.4.0, which runs any unpurged
delete that a manifest lacks, from running one again: on a restored cluster of four empty regions it did so in all four, and now in none. That made the planted bug
`finished-delete-begun-again` harmless, so it now removes every guard. `RestoredDeletesTest` catches it. The simulator missed it in 1,482 seeds of its restore scenario,
both before and after the third guard was added, but seed 359 of `CROSSED_CHORES` catches it.

Only unpurged deletes need looking at, since a purge removes every manifest from before. The settings list the latest 100, and the rest come from the audit log, as erasures do.

A forced recovery is harder, because a surviving log may still have entries from between the old manifest and the delete.

| Option | Verdict |
| --- | --- |
| Mark the delete as unfinished, so that it runs again | Loses no old points, but shows the deleted ones for a moment, and takes the first new writes |
| A tombstone over the old manifest alone | The log replays deleted points on top of it |
| A new leader applies the delete before it takes writes | Exact, but a new state in every region's start, for a fault that the store must not have |
| **The tombstone, and a jump of the sequence past all that the log has** | That region loses what came after its old manifest, as it would in a restore |

So a false alarm would destroy data. The simulator now checks, whenever a delete is answered, that a forced recovery would change no region: 400 seeds of the three scenarios with deletes passed.

## A cluster that 0.4.0 restored

A backup copies the manifests and then the settings, so a delete can finish in between. 0.4.0 restored both as they were, and its nodes then ran the delete. A node of 0.5.0 never
begins a finished delete. The fear was that the region would look as if it had lost a manifest, and that a later restore or forced recovery would take its new points.

On real processes, with 0.4.0's `restore` and a store that had the manifests from before a delete and the settings from after, it was otherwise, and worse. The new controller purges at once what it has not counted,
so the fear held only until then. But the 50 deleted points were readable, their delete counted as purged, and the next restore kept them. A delete that had finished before the backup did no harm.

| Option | Verdict |
| --- | --- |
| Run the delete again, as 0.4.0 does | Takes the new cluster's first writes |
| Only record its id | Ends the false alarm, and leaves the deleted points |
| **A leader that opens such a manifest publishes one with the tombstone over the restored files** | Exact. The points show for the time of that one checkpoint |

A restored manifest is known by having no gateway's mark. One that has marks may hold later writes, so it gets only the id. The leader looks when its epoch begins and not at each survey: a deposed
one would otherwise store a manifest that claims a delete which it never applied. The same run then showed no deleted point, and all 50 later ones, before and after a second restore.

## Figures

One run, with MinIO and every process on four cores of a machine at a load near 60. The backup had 60M points written, in 48 regions and 168 files. Times include the
command's start. Exports before and after the first two rows had the same count and checksum, and an erased site stayed empty.

| `restore` | Points | Series | Time |
| --- | --: | --: | --: |
| `--match` of two sites, one of them erased | 3.4M | 160 | 8.4 s |
| `--match` of a tenth of the sites | 5.0M | 52,560 | 9.9 s |
| `--match` of everything | 53.6M | 530,380 | 47.5 s |
| `--match` of nothing | 0 | 0 | 3.4 s |
| A new cluster, with one erasure | | | 4.6 s |

A match opens the index of every file. With `--partition-by` it could skip regions, and does not.

That run had credentials limited to the folders in [formats](../docs/formats.md#bucket-policies). 0.4.0's `init` fails under them, on its probe.
