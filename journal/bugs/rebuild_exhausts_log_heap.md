# A log node that was rebuilt from large entries ran out of heap

**Found by** an independent test of the log and the write path. A node with 512 MiB restarted on an empty, slow disk, beside 60 unflushed entries of 12 MB, and exited within 10 s.

**Cause.** Fetches were bounded by number and for each topic, but an answer is at least one entry. All of them waited in memory for the disk, and were copied again to be written.

**Fix** (dc91e5b1). `FetchBudget` gives the node one [share of its heap](large_writes_kill_log_nodes.md) for what is fetched and unwritten. An entry's size is unknown until it comes, so each unanswered fetch
counts as the largest of late, and answers past the budget are dropped and asked for again. That happens in the first round, before any size is known. Large parts are written without a copy.

**Test.** `LargeEntriesTest.aRebuildFetchesNoFasterThanItsDiskWrites` failed without the fix. The script showed the bug before, and holds with and without its control, also with the heap of 512 MiB that `--small` then had.
The node was ready after 32 s.

**Cost.** A rebuild from large entries fetches some of its first round twice.
