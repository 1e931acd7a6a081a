# Further spellings of an imported series passed the limit on new series

It is what the fix for [a known series that was refused](first_spelling_refused_as_new.md) left. 0.7.0 to 0.9.0 have it.

**How it showed.** An imported name had 30 underscores. Lines spelled it in all 30 ways, which made 30 series under a limit of 10. [One point of another protocol](other_protocol_frees_spellings.md) did the same for a series of lines.

**Cause.** A series' plain hash stood for every spelling.

**Fix.** Files record that no line began a series. Its first spelling is then free, as it takes the plain name, and each further one is new.

**What is left.** The earlier guess failed where the owner cannot be told, so every spelling stays free there: if 0.7.0 stored the series, or a renamed form of it was imported with no spelling. The same holds in a table that has become a Bloom filter.

**Cost.** If a first spelling is counted but never stored, another is taken for new until the table is read again, within an hour.

**Test.** `SeriesCensusTest.onlyOneSpellingGoesOnWithAnImportedSeries` and `theSenderOfARenamedImportDoesNotTakeThePlainNameFromItsOwner`, and the script.

An independent check found `SeriesCensusTest.aSecondSpellingIsKnownByItsNameAsSent` as strict as before: its assertions are the same, and gateways of 0.9.0 always send the spelling that it now sends.
