# A lost entry took the later rows of a series that it named

**Found by.** Admitted in the manual, and then shown on real processes.

**How it showed.** The entry that first named a series was damaged on every disk. After a forced recovery the series' four later points were gone too, though their entries were sound.

**Cause.** Later entries have only the series' number, and until the next flush nothing else had its name.

**Fix.** From level 5 an entry repeats the definitions of the one before, if those take at most 64 KiB. A later row can only be in a later entry, so none need be added. Readers already accept a definition that they know.

**Tests.** Two cases of the storage node's `LostEntryTest`, which used to assert the loss.

**Cost.** Such keys are logged twice, and a leader holds them until its next entry. It was not timed.

**Tried first.** An entry of its own for each copy, of any size. It saved the rows too, and 64 tests failed, most of them because they count entries. We dropped it because a write of new keys would then take twice the memory and log room that it was admitted with.

**A cost to reads.** To the log, a repeated definition looks like a new key, so gateways ask that region's node once more. `SmallReadsTest` showed it. A first guess blamed the leader's summary, and changing that did nothing.

## The definitions that were still logged once

**Found by.** The script `lost_large_entry_takes_its_series`, which that fix left. The last row came from reading.

| Definitions | Fix |
| --- | --- |
| Over 64 KiB, or over a page | Entries of a page each, with no rows, follow at once. The leader keeps nothing |
| A new leader's, before it has the table | They are repeated like any others |
| Those in a leader's last entry | The next leader states them, with the numbers of its own first keys |

**Tests.** `LostEntryTest.itCostsOnlyItselfHoweverManySeriesItNamed` failed before. `TableLifeTest` now lets one lost entry cost only its own rows, at every stage. It and one case of `TableTest` count two more entries.

**Cost.** Every new key is logged twice, so a write of many takes up to twice the log's room and bandwidth. The copies count as in flight on the storage node, but a gateway's admission does not charge for them.
On a nearly full log, such writes can therefore wait for a flush sooner. It was not timed.

**What is left** (`lost_names_take_their_series`). If both entries are damaged on every disk, no file has the series' labels, so nothing can place its later rows. They are neighbours, so one sector can hold both. A further copy would only move that limit.
