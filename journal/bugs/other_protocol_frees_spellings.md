# One point of another protocol let all spellings of a series pass the limit

Found while `SeriesCensusTest` was made stricter, and not shown on real processes. After a leader was asked about a series of lines without a spelling, as for an import, no further spelling of it was new.

**Cause.** A leader remembers each known row by one hash. For a row of one field that is the series' plain hash, which [stands for every spelling](first_spelling_refused_as_new.md).

**Fix.** It does not remember rows of one field. If such a row comes by another protocol than its series did, it takes three look-ups for one.

**Left.** A leader also learns the plain hash if the write has new series too. That is a case of `spellings_of_imports_pass_limit`.

**Test.** `SeriesCensusTest.eachFurtherSpellingOfAStoredSeriesIsNew`, which failed without the fix at "after another protocol has asked".
