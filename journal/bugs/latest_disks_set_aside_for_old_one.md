# Two latest log disks were set aside for one old one

Found by an independent test of [the fix that brought it](rolled_back_log_beats_latest.md), 33c9b053. No release had it.

**How it showed.** The log nodes started once on old directories, and two of the latest were put back. About a third of the idle topics then stayed down, with "the disks of
l2 and l3 are empty or damaged".

**Cause.** An idle topic had held an election on the old disks, so the two histories had the same writes and different terms. `Fork` broke that tie by the term, which is drawn
by lot. When the one old log won, both others gave way, and two empty disks stop a topic.

**Fix** (66a4382f). Among logs with as many entries, the one that most voters have goes on.

**Test.** `HistoriesTest.ofHistoriesWithTheSameWritesThatOfTwoDisksGoesOn`, one of whose two cases fails without the fix.

**Cost.** None.

**On the way.** The test's first form only let time pass in each history, and passed without the fix. It fails once each history also has a claim.
