# A manifest that was lost just after its flush went unnoticed

**Found by.** An independent test, on real processes of 0.7.0. It is outside the fault model.

**How it showed.** The cluster and its log were lost 50 ms after a flush that nobody asked for, and the store lost that manifest. `restore` exited with 0, without that flush's points.

**Cause.** Only the log's note of its checkpoints showed such a loss, and that follows within half a second.

**Fix.** From level 5 a leader stores an empty *proof* beside each manifest, before the checkpoint. A restore or a forced recovery that finds a proof without its manifest, or a later one, names the loss.
A proof must never outlive a manifest that is deleted on purpose. So it is deleted first, and a put of it that fails is repeated under the same key, since giving the manifest up would let that put land beside nothing.

**Test.** `NewestManifestTest.soIsThatOfAFlushThatTheLogHasYetToNote`.

**Cost.** A put for each manifest, which each flush, delete and split waits for, and a further request for each batch of deletions.

**Not chosen.** Asking for `--accept-data-loss` if a data file is newer than its region's manifest. A large cluster always has a flush under way, so every restore would need the option.

**What is left** (`manifest_lost_with_its_proof`). If the store loses the proof too, or the cluster dies before that put, the store is just as after a crash before the manifest's put. That must restore, so no fix exists.
A second reading agreed. An object that is put before the manifest cannot tell the two apart, and one that is put after it is only another proof, which can be lost too.
