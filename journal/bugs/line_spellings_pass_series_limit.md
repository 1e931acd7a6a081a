# Further spellings of a known series did not count as new series

Found while fixing [the same for OTLP](new_spellings_pass_series_limit.md). A name with 30 underscores made 30 series under a limit of 10. 0.7.0 did the same.

**Cause.** A gateway asked the leader about the name as sent. The region renames the series after the acknowledgement.

**Fix** (60ebaaea). From the finalize the question carries the spelling, and the leader learns those of its series from [its files](../spellings-in-files.md).
A series with no recorded lines is known to [every spelling](first_spelling_refused_as_new.md), so that a sender can go on after an import or an upgrade.

**Cost.** Such a series takes two entries in the leader's table, which therefore loses precision sooner.

**Test.** `SeriesCensusTest.eachFurtherSpellingOfASeriesOfLinesIsNew`.
