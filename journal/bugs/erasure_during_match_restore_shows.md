# Points that are erased during `restore --match` show again

Open.

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** A customer was erased while a proxy held the restore's import. The restore exited with 1 and named them, and their points showed.

**Cause.** An import is a write, and a delete covers no later write.

**Why it is open.** No fix was built. [Two were rejected](erasure_during_match_restore_comes_back.md). A look before each batch would only narrow the gap. To close it, a region would have to apply to an import the deletes since a given one, which changes the log's entries.

**Test.** The script `erasure_during_match_restore_shows`, which is expected to fail.
