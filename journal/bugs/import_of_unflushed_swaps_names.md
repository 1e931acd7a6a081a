# An import of unflushed writes swapped two spellings' names

Found by two independent tests, of the promises and of the operator's tools. The second called it `unflushed_import_swaps_first_spelling`. The fix of [unflushed_export_swaps_spellings](unflushed_export_swaps_spellings.md) caused it, and no release had it.
Two spellings were only in the log. After a forced recovery their export was imported, and 9 of 20 names went to the other spelling.

**Cause.** Such a line states its spelling, and the first to arrive gets the name. `Importer` chose a connection by the whole name, so `X` and `X::grid` overtook each other.

**Fix.** It chooses by the name as it was sent. The export has the plain name first.

**Test.** `ImportOrderTest.theEarlierOfTwoSpellingsGetsTheName`.
