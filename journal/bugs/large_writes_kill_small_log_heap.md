# Large writes ended log nodes with a small heap

**Found by** the work on [large entries](large_writes_kill_log_nodes.md), which raised the heap of `--small` to get past it. With `--heap 512MiB`, twelve senders of 31 MiB bodies and 12 topics, two of three log nodes ran out of heap within 15 s.

**Cause.** A heap dump had 16 arrays of 30 MiB, and only three or four were in use. The rest were held by cursors that are kept for reuse, and by the regrouper's targets. Each kept the last array that it had seen, for each topic, outside every bound.
So the heap needed grew with the number of topics, and the default one would not have been safe with more of them.

**Fix** (0fcf37ee). The cursors are local variables, in the log's client too, and the regrouper clears its targets.

**Wrong guesses.** The earlier account blamed three leaders that each take an entry at once. We then blamed the index file's copy of uncommitted entries, and had a full segment wait for a lull. The nodes died as fast as before, in two runs of two, so that was dropped. The dump should have come first.

**Test.** `LargeEntriesTest.noTopicKeepsItsLastEntryInMemory`, which failed without the fix. The regrouper's part and the client's have no test of their own. The script showed the bug in four runs of four before, and held in both runs after, as did its control.

**Cost.** A cursor is allocated for each entry and each run of a batch. This was not measured. Heaps under 512 MiB were not tried.
