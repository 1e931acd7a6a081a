# One line from another db stalled a tenant's rules

Found by an independent test of [spellings in files](../spellings-in-files.md) (15769935), which caused it. No release had it.
A db had two million series in a region. After one line in the other spelling from another db, its rules over one series each took 45 s or got 503.

**Cause.** A name was in doubt for the whole region, and each reader set out to decide the whole buffer. The author had thought names in doubt too rare for that to matter.

**Fix.** A name is in doubt only in a db that has both measurements. A read decides only the series that it selects. So reads share no decisions, and the code that undid those after a delete is gone.

**Test.** `SpellingsTest.anotherDbPutsNoNameInDoubt`, and `StoredSpellingsTest.aReadLooksUpOnlyItsOwnSeries`.
