Superseded by [what a restore asks](../restore-asks.md).

# A restore from a store of 0.5.0 can take an older manifest

This is what [the fix of `own_store_restore_takes_older_manifest`](own_store_restore_takes_older_manifest.md) leaves, and that file says why. Its author admitted it, and an independent test showed it on real processes, in 4 runs of 4,
with a script. The control held each time.
