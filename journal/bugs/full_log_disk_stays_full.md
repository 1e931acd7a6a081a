# A large log disk that other files filled stayed full

In 0.5.0 and 0.6.0. **Found by** the author of [an earlier fix](shed_append_leaves_log_full.md), by reading. An independent test showed it on real processes.

**How it showed.** 20 MB were logged, and other files left 6 MiB on each disk of 1 GiB. Writes got 503 until an operator made room.

**Cause.** Before a segment can be deleted, its small entries are written again by region. That file did not fit, and was retried unchanged for ever.

**Fix.** Each retry leaves out the runs that have been flushed meanwhile, and raises the image's floors to match. Full disks already make every region flush, so the file shrinks to nothing.

That passed the script, and was not enough. The unwritten file still counted against the disk, so the replica had no room for any append. One small append in flight then held up the
checkpoints for good, as a simulated test showed. So the file is now begun only once it fits, waiting is no failure, and it never holds the last half of the reserve.

**Not chosen.** Leaving the entries in their segment needs a slot for each, and a regrouped segment never made any. It would free nothing sooner, since the segment must be flushed either way.

**A second cause.** A stricter copy of the script that wanted all three disks freed failed 6 of 8 runs. A node that closed its segment after the last checkpoint
deleted the file and still had it open, since only the next write closed it. A new segment now begins with a record at once, and the stricter copy held in 4 of 4. The simulator's disk frees an open file when it is deleted, so it could not show this.

**Test.** `FullDisksTest.disksThatOtherFilesFill…` failed before, with and without an append in flight.
