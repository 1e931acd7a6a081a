# At the limit on new series, a known series was refused as new

**Found by** an independent test of [60ebaaea](line_spellings_pass_series_limit.md), which caused it. No release has it.

**How it showed.** A name had two spellings whose files recorded none, as after an import or an upgrade. The renamed one's sender wrote first. The other's writes then got 400, which agents do not repeat.

**Cause.** The leader guessed that the first spelling of which it heard owned such a series. It hears of renamed spellings under the name as sent, and also of writes that are never stored.

**Fix.** The guess is gone. A series with no recorded spelling is known under every spelling.

**Test.** `SeriesCensusTest.aSeriesWithNoRecordedSpellingStaysKnownWhicheverSpellingComesFirst`, seen to fail without the fix.

**Cost, and open.** Further spellings of such a series pass the limit, as in 0.7.0. That is at most one series for each underscore in its name. The script `spellings_of_imports_pass_limit` shows it.
To count them, the leader must be told which spelling has the plain name, and buffers do not say.

**Weighed later, and not built.** The leader could take the first buffered spelling that has no renamed series for the owner. That is wrong if 0.7.0 gave the name to another, or if the renamed series is only in older files. The true owner would then get 400, and its agent would drop points.
Nor would it count many spellings in one request.

The former test demanded the guess, so it cannot come back as it was. `SeriesCensusTest.eachFurtherSpellingOfAStoredSeriesIsNew` has all its assertions, for files that record spellings.
