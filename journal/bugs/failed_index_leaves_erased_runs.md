# A failed index left a file of runs that no purge deleted

**Found by** an independent test of the log and the controller, on 0.7.0. A log disk filled after a segment's file of runs was written, and before its index was. The regions flushed, and room was freed.
A later purge answered 204, while `copy-1-2` still held the erased label. The file stayed until the node restarted.

**Cause.** `ImageWriter` writes both files in one job, and told the catalog of them only if both succeeded. A retry leaves out what has been flushed. If nothing was left it wrote no runs, so the first file was neither replaced nor known.
`Wiper` looks only at the catalog.

**Fix.** A retry that gives up its runs hands their file to the catalog, which deletes it as garbage. The room is then free for the index too.
The same mistake was in two more places. `CopyWriter` forgot a file if the directory's sync failed after the rename, and `Framed` left its draft if the rename failed.

**Test.** `RegroupTest.aFailedImageLeavesNoRunsBehindOnceTheyAreFlushed` failed without the fix, for the index and for the draft. The case in `CopyWriter` was found by reading, and has no test.

**Cost.** None.
