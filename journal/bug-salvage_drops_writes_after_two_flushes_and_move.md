# Open: a salvage drops the writes after two flushes and a move

**Found by.** The author of [the fix for one flush](bug-salvage_drops_writes_after_flush_and_move.md), with [this script](../testing/known-bugs/scripts/salvage_drops_writes_after_two_flushes_and_move.py).

**How it shows.** As that bug did, with a second flush behind the damage. None of 20 writes is left.

**Cause,** from reading. A `Graft` takes no checkpoints, so the log's is two versions behind the manifest of an earlier epoch. `HighWaterMark.fits` takes that for proof of another history.
It would also take a deleted manifest or a finished delete for one. [Before there was a salvage](bug-forced_recovery_drops_journal_tail.md), these writes were lost too.

**No fix has been tried.** A `Graft` could take the checkpoints behind the damage. It must then pass over one that a claim in the damaged batch had fenced, since that manifest may be deleted.
