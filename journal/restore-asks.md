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
