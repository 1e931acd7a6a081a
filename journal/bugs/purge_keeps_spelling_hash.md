# A purge left a hash of an erased series

Found by the author of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. A manifest kept 64 bits of hash of a series' name and all its labels.
Whoever guessed them all could confirm the guess, from the manifest or by writing the other spelling.

**Cause.** `Spellings` had hashes and no labels, so no selector could be applied to it.

**Fix** (15769935). A series' spelling lies [beside its points](../spellings-in-files.md), and goes with them. A manifest has hashes of names and measurements only.

**Not chosen.** Dropping entries as a purge rewrites files: copies must forget at the same entry of the log, and a purge has none. A salt: a write confirms a guess without it.

**Test.** `StoredSpellingsTest.onlySeriesThatClashAreRenamed`, in which a delete frees the name.
