# An edited export of unflushed writes went back to its renamed series

Suspected from reading, and then shown on real processes. No release had it. An operator took `::grid` off a name in the file of `unflushed --export`, imported the file and deleted the old name. The points were gone.

**Cause.** `"spelling":"grid"` fitted the name with and without `::grid`, so the import could not see the edit, and the region renamed the points again.

**Fix.** A renamed series states its whole suffix, `"spelling":"::grid"`. Each form fits only the kind of name that it was exported with. `restore --match` writes its lines with the same code. No release reads or writes `spelling`, so it costs nothing.

**Not chosen.** Stating no spelling, as [an exact export does](edited_export_goes_back_to_old_name.md). The running region may have given the names the other way round, and [two senders' values would mix](unflushed_export_swaps_spellings.md).

**Test.** `ExactLinesTest.aStatedSpellingSaysWhetherItsSeriesWasRenamed` and `JsonLinesTest.anEditedNameOverrulesTheSpellingThatWasExported`. Both failed without the fix: the line lacked `"spelling":"::a"`, and an edited name was still left to the region.
