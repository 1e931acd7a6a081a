# `up` forgot its nodes in an early loss of power

Found by an independent test of the log and the write path.

**How it showed.** After `up --log 5` and a loss of power, `up` started three log nodes, and was never ready.

**Cause.** `layout.properties` was renamed without a sync, and an empty file passed for one that remembers nothing.

**Fix** (16d425b9). It is written as [an export is](export_file_not_synced.md), before any node starts. An empty one, which 0.5.0 may have left, is refused by name. That check [refused too much](second_plain_up_refused.md) at first.

**Tests.** `CommandFilesTest.upSyncsItsLayoutBeforeItStartsANode` and `upRefusesALayoutThatWasLost`, which fail without the fix.

**Cost.** Four syncs at each start.
