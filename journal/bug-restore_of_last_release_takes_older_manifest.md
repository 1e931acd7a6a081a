# Open: a restore from a store of 0.5.0 can take an older manifest

This is what [the fix of `own_store_restore_takes_older_manifest`](bug-own_store_restore_takes_older_manifest.md) leaves, and that file says why. Its author admitted it, and an independent test showed it on real processes, in 4 runs of 4,
with [this script](../testing/known-bugs/scripts/restore_of_last_release_takes_older_manifest.py). The control held each time.
