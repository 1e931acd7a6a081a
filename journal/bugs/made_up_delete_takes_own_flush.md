# A delete that was made up after a restore could take the cluster's own writes

Found by `RestoredDeletesTest`, while [another fix](put_back_disks_name_removed_manifest.md) delayed a manifest.

**How it showed.** A leader records a finished delete that a restored manifest lacks. Its tombstone covered a file that the new cluster had flushed.

**Cause.** The tombstone was to cover all committed files, but was added after the draft had taken in new flushes. Usually its manifest comes before any flush. If that put fails for a while, they share one. It takes a manifest that 0.4.0 restored.

**Fix.** `PendingChanges` adds it before the flushes. It costs nothing.

**Test.** `RestoredDeletesTest.aFlushInTheSameManifestAsTheMakingUpIsSpared`.
