# A cluster that 0.4.0 restored kept a purged delete's points

Found by an independent test of files and reads.

**How it showed.** 0.4.0 backed a cluster up while a delete finished, and restored it. The new cluster flushed a write, and its controller died before it ran the delete. After the upgrade the delete was `purged`, and all of its points showed.

**Cause.** The earlier repair, f42ee51b, knew a restored manifest only by its having no marks. For any other it recorded the delete and took nothing, to spare later writes.

**Fix** (01f2ea04). The leader reads its topic's baseline, whose epoch tells the restored files from the later ones, and the tombstone covers the restored. No merge begins until it is committed.

**Test.** `RestoredDeletesTest.aLeaderMakesUpAFinishedDeleteInTheRestoredFilesAlone`, which failed with the fix taken out.

**Cost.** One read of the store, only in a region that lacks a finished delete. No format changed.

**What is left,** by reading. If 0.4.0 has already merged restored files with later ones, nothing says which points came before the delete. Those are spared, and the leader's warning says to repeat the delete.
A region for which 0.5.0 has recorded the delete no longer looks as if it lacked it. The files of a region that was split after the restore are all spared.
