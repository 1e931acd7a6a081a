# One point of another protocol let all spellings of a series pass the limit

It is [fixed](spellings_of_imports_pass_limit.md) in 0.10.0.

Found while `SeriesCensusTest` was made stricter. A line began a series, and one point of it was imported. On real processes, 30 spellings then passed a limit of 10. It is a case of the script `spellings_of_imports_pass_limit`.

**Cause.** The leader's table gets the series' plain hash, which [stands for every spelling](first_spelling_refused_as_new.md).

**Tried and undone.** A leader remembers each known row by one hash, and for a row of one field that is the plain hash. Leaving those rows out made a unit test pass, but real processes still stored 30 series.
By reading, the leader also takes the plain hash from the imported point in its buffer. The change went, with its assertion.
