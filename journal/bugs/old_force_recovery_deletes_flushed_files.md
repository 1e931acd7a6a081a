# The last release's force-recovery had flushed files deleted

Found by an independent test of 36216920, which brought it.

**How it showed.** A cluster at format level 3 lost its log disks, and `force-recovery` was run with 0.5.0. It exited 0, the region went on empty, and its leader deleted the flushed file as an orphan.

**Cause.** 0.5.0's commands check no format level, and take a manifest of version 4 for a damaged one. This release would have done the same to the next.

**Fix** (7acb61e0). From level 3 the settings are stored as `skerry-settings` 2, which 0.5.0 refuses by name. Its `force-recovery` reads them before it writes, and its `restore` before it finishes a target.
The version is set by `init`, `restore` and the finalize, and by any running node before it takes on the new level. Later changes keep it.
This release's `force-recovery`, `backup` and `restore` refuse a later level, and a sound manifest of a later version.

**Tests.** `LostManifestTest.theLastReleaseCannotRead…` and `whatALaterReleaseWrote…`. Both failed with the fix switched off. The script holds.

**Cost.** One more version of the settings at the finalize. `force-recovery` reads each manifest twice.

**What is left.** If the finalize fails just after it has raised the level, and every node restarts within five seconds, the settings stay readable until it is run again. 0.5.0's `restore` may copy files before it stops; that is from reading.

**Not taken.** `cluster/spec` cannot change, since a directory store is known by its bytes. A marker in the baseline would not stop `restore`.

**With it.** The command said that a topic "keeps what was flushed" though a file was missing. It now names such files (`LostManifestTest.aForcedRecoveryNamesTheFiles…`).
Running log nodes took up to 60 s to notice a forced recovery. They now read the store twice a second while a replay asks for an entry that is lost everywhere (`SalvageTest.runningNodes…`, which failed without it).
