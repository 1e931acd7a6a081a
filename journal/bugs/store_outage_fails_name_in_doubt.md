# A store outage failed a rule over buffered points of a name in doubt

Found by an independent test of [spellings in files](../spellings-in-files.md) (15769935), which caused it. Another db had once sent the other spelling. In an outage a meter reported that had been silent for a week, and the rule wanted its old file.

**Cause.** A name was in doubt for the whole region.

**Fix** (3c2ebdab). [Doubt goes by db](other_dbs_spelling_stalls_reads.md). The test is `SpellingsTest.anotherDbPutsNoNameInDoubt`.

**Still open** for a db that itself uses both spellings, though [a few stray senders now put few keys in doubt](name_in_doubt_slows_listings.md). Only the old file says whose the series is, so the read fails and does not guess. Before, a large region guessed, and overwrote points. The script is `store_outage_fails_own_two_spellings`.
