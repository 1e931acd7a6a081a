# A damaged old file failed a rule over another series' buffered point

Found by an independent test of [spellings in files](../spellings-in-files.md) (15769935), which caused it. No release had it.

**Cause.** Another db had put the name in doubt, and the rule looked up every series of the buffer, one of which was in that file.

**Fix.** [As for the stalled rules](other_dbs_spelling_stalls_reads.md). A read of a name in doubt still fails if its own series may be in that file and is in no newer one, since the answer depends on it.

**Test.** `StoredSpellingsTest.aReadLooksUpOnlyItsOwnSeries`.
