# `backup --keep` deletes what another run's backup needs

**Found by** reading, in the search for [the mistake in the settings](empty_listing_drops_settings.md).

**How it showed.** Two runs of `backup --keep 1` wrote to one place in MinIO. A proxy read the names for the first run's listing of catalogs, let the second run finish, and left out the names that were gone.
Both exited 0, and `--verify` then found the only backup not whole.

**Cause.** The listing showed neither the first run's catalog nor the second's. With no backup to keep, pruning deleted every file and manifest that the target had held before the run.

**Fix.** d31b9c08: pruning deletes nothing if it lists no catalog. Catalogs are deleted oldest first, so a listing that shows only older ones fails to read them, which already stopped the pruning.

**Test.** `OvertakenListingTest`. The run on real processes now holds, as it did before without the second run.

**Cost.** None: the other run has pruned.

**Left.** The `backup` command of 0.5.0 is unchanged.
