# A restore that stopped partway hid an erasure that it had undone

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** A customer was erased while `restore --match` wrote them, and the restore then failed as "safe to repeat". The repeat exited with 0 and said that it had left the erasure out. The points showed.

**Cause.** Only a restore that finished [looked for deletes since its start](erasure_during_match_restore_comes_back.md).

**Fix.** One that fails looks too, and names them. If the cluster does not answer, which can take 30 s more, it says to repeat any such delete.

**Test.** The script `fixed/stopped_restore_hides_undone_erasure`.
