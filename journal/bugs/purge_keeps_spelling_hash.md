# A purge leaves a hash of an erased series

**Open.** Found by the author of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. A manifest keeps 64 bits of hash of a series' name and all its labels.
No label can be read from it. But whoever guesses them all can confirm the guess, from the manifest or by writing the other spelling. 0.7.0 kept a hash of the name alone.

**Cause.** `Spellings` has hashes and no labels, so no selector can be applied to it.

**What was considered,** and not built:

- Dropping entries as a purge rewrites files. Copies must forget at the same entry of the log, and a purge has none. A row that was acknowledged and read under one name would be replayed under the other.
  A rewrite also sees only some files, and an entry that is dropped while another file has the series lets its points be overwritten.
- A salt. It must lie in the manifest too, and a write confirms a guess without it.

Files that record spellings would end it, since a purge rewrites those.

**Why the change stays.** Without it one db took another's series out of its sums and its erasures. The audit, too, lets its reader check guesses of what was erased.

**Test.** The script `purge_keeps_spelling_hash`.
