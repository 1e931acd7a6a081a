# A restore from a cluster's own store took an older manifest for the newest

**Found by.** [An earlier fix](backup_takes_older_manifest.md) admitted it, and an independent test showed it on real processes.

**How it showed.** A region flushed twice, and the store lost the second manifest. `restore` exited with 0 and had 20 of 40 series.

**Cause.** The replaced manifest stays for `--deletion-delay`, and only the log knew that there was a later one. `force-recovery` had the same blind spot in its list of what the store has lost.

**Fix** (a794be7e). The store now has the log's word, as a `CheckpointNote`. Each topic's leader stores its regions' checkpoints when they have changed, at most twice a second. The controller stores those of an operator's
flush before it answers, since the cluster may be stopped at once. A restore reads the notes first, and fails unless it finds each manifest or a later one, by the check that `backup` uses. `force-recovery` names the manifest.

A note holds only what was committed, so it is true whenever it lands, and no orphan can raise a false alarm. A baseline voids the notes from before it.

**Test.** `NewestManifestTest`. Its two tests of a lost manifest failed without the fix. The others cover what must still restore: a flush that was cut short, a loss that a forced recovery has accepted, and a damaged note.

**Cost.** Up to two puts a second for a topic that flushes, and one for each operator's flush, which waits for it for up to 2 s. Writes and flushes make no new call. Earlier releases never read the notes.

**What is left.** A flush that nobody asked for goes unnoted if its topic's nodes stop within about half a second, or cannot reach the store. A late upload can put an older note back until the topic's next flush. A store that
only 0.5.0 or earlier has written has no notes.

**Not chosen.** These were rejected by reasoning, and not built.
- Taking a file that no manifest lists for proof. Crashes, moves and late uploads leave the same.
- A flag beside every file until it is listed. A failed put can land after its flag is deleted, and a delete's manifest has no new file.
- A receipt for each manifest before its commit. It delays each flush, and leaders delete manifests that were never committed.
