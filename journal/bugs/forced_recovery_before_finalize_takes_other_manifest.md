Superseded by [a forced recovery that asks](../forced-recovery-asks.md).

# Open: before the finalize, a forced recovery can take another history's manifest

No manifest names its origin until then, so no cure of [`forced_recovery_takes_lower_epochs_manifest`](forced_recovery_takes_lower_epochs_manifest.md) that rests on origins would help. An independent test showed it on real processes, in 4 runs of 4,
with a script. The other history flushes twice there, so that the control differs only in finalizing, and does not meet that other bug.
