# Open: `own_store_restore_takes_older_manifest`

It was admitted or suspected, and shown on real processes by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/own_store_restore_takes_older_manifest.py) says:

A restore from a cluster's own store exits 0 without flushed points, if the store has lost a region's newest manifest.

Promised (docs/backup.md): a cluster's own store restores "everything that was flushed", and damage is reported.
Happens: the replaced manifest is still in the store, for --deletion-delay, and the restore takes it for the newest, though
the newer flush's file lies beside it. In the control the store loses the replaced manifest instead.
The script also holds if the restore fails and names the manifest.
