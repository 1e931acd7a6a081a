# A lost entry took the later rows of a series that it named

**Found by.** Admitted in the manual, and then shown on real processes.

**How it showed.** The entry that first named a series was damaged on every disk. After a forced recovery the series' four later points were gone too, though their entries were sound.

**Cause.** Later entries have only the series' number, and until the next flush nothing else had its name.

**Fix.** From level 5 an entry repeats the definitions of the one before, if those take at most 64 KiB. A later row can only be in a later entry, so none need be added. Readers already accept a definition that they know.

**Tests.** Two cases of the storage node's `LostEntryTest`, which used to assert the loss.

**Cost.** Such keys are logged twice, and a leader holds them until its next entry. It was not timed.

**Tried first.** An entry of its own for each copy, of any size. It saved the rows too, and 64 tests failed, most of them because they count entries. We dropped it because a write of new keys would then take twice the memory and log room that it was admitted with.

**What is left** (`lost_large_entry_takes_its_series`). Larger definitions are logged once. Copying them needs that first way, and admission that charges for it, which is still to be tried.
Rows are also lost if both entries are, or if a new leader defined their series before it had the table and wrote them in that time.

**A cost to reads.** To the log, a repeated definition looks like a new key, so gateways ask that region's node once more. `SmallReadsTest` showed it. A first guess blamed the leader's summary, and changing that did nothing.
