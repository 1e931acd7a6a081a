# Open: before the finalize, a forced recovery can take another history's manifest

This is what [the fix of `forced_recovery_takes_lower_epochs_manifest`](bug-forced_recovery_takes_lower_epochs_manifest.md) leaves, and that file says why. Its author admitted it, and an independent test showed it on real processes, in 4 runs of 4,
with [this script](../testing/known-bugs/scripts/forced_recovery_before_finalize_takes_other_manifest.py). The control held each time.
