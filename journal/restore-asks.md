# What a restore asks, prints and never does

## It deletes and replaces nothing

**Problem.** A restore deleted the files that an earlier, interrupted run had left, and replaced those that had the name of one of its own. A store cannot make one key's request depend on another key, so a run that stalls always has one request left.
That could land once a cluster ran in the target. [Two](bugs/stalled_restore_overwrites_cluster.md) [fixes](bugs/late_restore_delete_takes_new_file.md) narrowed the window, and each admitted what it left.

**Choice.** Every object is stored by put-if-absent, and none is deleted. A leader already sweeps away the unlisted files of earlier epochs, so the new cluster's epoch only has to pass those of the leftovers.
What no sweep would reach is refused: a file of a region that the backup lacks, or another file under a name that is needed. The list of postponed uploads went with that.

**Cost.** A restore of one cluster can no longer take over the target of another's unfinished one, nor can a backup from before a split take over from one after it. Both need an empty store. Leftovers stay for a `--deletion-delay`.

## When a second run can go on

A restore never deletes or replaces an object, so one that stalls and wakes later cannot harm the new cluster. It first copies the data files.
Until it has them all, another run takes over and the first stops. The new cluster sweeps away the files that it does not need.
Then come the manifests and settings, and from there only a run that would store the very same ones can go on.

A run that cannot go on says so, and needs an empty store. That happens if the earlier run left another cluster's files, or files of a region that this backup lacks.
It also happens in the second part, if the run has learnt of another erasure or its source is a cluster that has flushed since.

## It asks where only clocks decide

Another cluster's erasures share no order with a backup. 0.6.0 compared that cluster's clock with the clock of the machine that ran `backup`, and skipped in silence what seemed older. With the second clock 10 minutes fast, an erased customer came back.

The two mistakes are not alike. An erasure that is wrongly applied is printed, and `--undo-erasure` mends it. One that is wrongly skipped shows nowhere. So those that seem later are applied as before, and those that seem earlier stop the restore until it is given `--older-erasures`.

**Not chosen.** Asking only within some hours of the backup's start: that is a guess with a constant. Asking about every erasure of another cluster: it would stop each restore that names a successor, for no gain in safety.

**Cost.** A job that empties a staging cluster with `--purge` and refills it needs `--older-erasures ignore`.

A restore also took two listings without a catalog to mean that there was no cluster to ask about erasures. It now falls back on the catalog that it is restoring.

## It prints the deletes that it undoes

A delete without `--purge` may have been a mistake, so a restore undoes it. It did so without a word. It now lists each, from the audit lines that it had already read.

## A store without checkpoint notes needs `--accept-data-loss`

A replaced manifest stays for a while, so a store that has lost the newest looks like a sound one from a little earlier. Only the log's [notes](bugs/own_store_restore_takes_older_manifest.md) show the loss, and a store below format level 3 need not have any.
A restore from such a store exited with 0 and 20 of 40 series. It now stops until the operator accepts that risk. The level decides, and not the presence of notes: a cluster that was rolled back to 0.5.0 has stale ones.

No test can find a manifest that was lost before it was noted, since the store is then exactly what it was before that flush. So a restore from a cluster's own store prints each region's sequence and newest point, for the operator to compare with what they know.

The flag beside a [first flush](bugs/first_flush_taken_for_lost_manifest.md) may outlive its manifest. That hides nothing more, since the note names the manifest.

## The rules in 0.9.0

These add to [the manual](../docs/backup.md).

A restore from a cluster's own store cannot detect the loss of a manifest from the last moments.

With `--accept-data-loss` a missing or damaged file or manifest is named and left out, or its region goes back one manifest. A cluster's own store from before a finalized 0.6.0 always needs that option.

### Whose store it is

A store holds one cluster, or one cluster's backups. `init`, `up`, `backup` and `restore` refuse a store that is another's, and never delete other programs' files. A restored cluster has a new id, so back it up to a new place.

If a restore is interrupted, run it again. It never deletes or replaces an object, so it asks for an empty store if what the first run left no longer fits, as after a new erasure.

### restore --match

This writes some of a backup's points into a running cluster, as after a wrong delete. `--start` and `--end` narrow it.

```sh
skerry restore --from s3://backups/grid --match '{meter="m17"}' --url $URL
```

- The points replace any that the cluster has at the same times and in the same [revision](../docs/writing.md#revisions). Other points and revisions stay, and it is safe to repeat.
- It needs an `admin` token, or one with both `write` and `backup`, and up to 1 GiB in the temporary directory.
- It exits with 1 if the cluster refuses points, such as those past its retention.
- Rolled-up times take a restore only if the cluster has none of the selected points there, so give the delete's selectors and range. The range grows to whole buckets. [Rollups](../docs/rollups.md) then come back whole. Nothing in the cluster is rolled up until the restore ends, or for 15 minutes more if it is killed. Texts that rollups have dropped, or are due to drop, are left out and counted.
  That needs the cluster's own backup, an `admin` token, no matcher on the replica label, labels at least nine bytes under their limit, and with a replica label the finalize of 0.9.0. At times that are open to writes, only a bucket's last point could come back, so the restore is refused unless it has `--rollups last`.
- An [HA pair](../docs/ha-pairs.md#reading-or-deleting-one-replica) comes back as its copies, which do not replace a later correction. At rolled-up times they lack a sample whose scrape shows just outside the range. A backup from after the finalize of 0.9.0 is refused by a cluster that is not finalized.

### Unknown erasures

With `--keep-deletes`, `--undo-erasure ID` brings back the points of one delete.

A restore learns of erasures from the latest backup, from the store that was backed up and, with `--match`, from the running cluster. If it cannot be sure that it knows them all, it stops before it writes anything:

| If | Give |
| --- | --- |
| The store has moved, or a restored cluster has taken its place | `--erasures-from`, with that store or that cluster's URL |
| `--match` writes into a copy of the cluster | `--erasures-from`, with the original's store or URL |
| The store, or a page of its audit, is lost for good | `--accept-unknown-erasures`. Points that were erased after the latest backup, or by that page, come back. So back up after each erasure |
| Another cluster's erasures seem older than the backup | `--older-erasures apply` to leave their points out, or `ignore` to restore them |
| The backup has series that an [InfluxDB delete](../docs/removing.md#influxdbs-predicates) may or may not have meant. The error names them | `--doubtful-erasures apply` to leave them out, or `ignore` to restore them |
| The backup is of 0.4.0, which did not note its cluster's store | `--erasures-from` or `--accept-unknown-erasures` |
