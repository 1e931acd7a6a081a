# One entry lost everywhere kept a region's flushed points unreadable

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** One unflushed entry was damaged on all three log disks. The region answered 503 before and after `force-recovery`, and no log node was ready.

**Cause.** A replay cannot pass a missing entry. The command sees only the store, which did not know of the gap.

**Fix** (408f36d9). A leader notes an entry in the store once every peer has said that it lacks it too, at two looks 2 s apart, and takes the note back when the entry is repaired or flushed. `force-recovery` names that region, and gives it a manifest that
skips its log, as it does for a lost delete. The same covers a region that a survivor had yet to fetch, with a second run of the command.

**Tests.** `ScrubTest.theStoreNamesAnEntryForAsLongAsEveryReplicaLacksIt` and `LostManifestTest.aForcedRecoveryPassesOverAnUnflushedEntryThatTheLogHasLost`. Both use what the fix added, so only the script ran on the old code.

**Cost.** Each new leader lists one folder of the store, and nothing waits for that.

**Only partly fixed.** The region loses all its unflushed writes, and not just the one entry. Later entries use numbers that the lost one may have defined, so they cannot simply be replayed. Those before it could be kept, but only a
storage node can flush them. The controller's own region is not mended, and still takes a restore.
