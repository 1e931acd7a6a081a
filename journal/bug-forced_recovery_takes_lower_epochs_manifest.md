# Open: `forced_recovery_takes_lower_epochs_manifest`

By reading, `HighWaterMark.fits` accepts a lower epoch's manifest whose predecessor is still stored, since the log remembers only the current epoch's owner. It was shown by the author of a fix to backups. No fix has been tried. [Its script](../testing/known-bugs/scripts/forced_recovery_takes_lower_epochs_manifest.py) says:

A forced recovery after an unnoticed rollback replays one history's entries over the first manifest of another, and undoes a flushed write.

Promised (P7, docs/runbook.md): what is flushed survives a forced recovery, and a manifest's position counts only in its own history.
Every log disk goes back by a few writes and a restart, of which the store has no trace. The cluster serves, overwrites one of those points
and flushes, in a lower epoch than the lost history had reached. Then the latest disks are put back, and forced on.
The control has no restart in the lost history, so that both use the same epoch.
