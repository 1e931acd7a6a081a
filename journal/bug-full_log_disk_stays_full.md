# A large log disk that other files fill stays full

Open, and in 0.5.0 too. **Found by** the author of [an earlier fix](bug-shed_append_leaves_log_full.md), by reading. An independent test showed it on real processes.

**How it shows.** 20 MB are logged, and other files leave 6 MiB on each disk of 1 GiB. Writes get 503 until an operator makes room. On disks of 200 MiB the flushes free 24 MiB, and writes go on.

**Cause.** Before a segment can be deleted, its small entries are written again by region, and so are all of a node's first segment. That file does not fit, and is retried for ever.

**Not tried.** Leaving out, at each retry, what has been flushed meanwhile, or leaving the entries in their segment. Either changes how the log keeps acknowledged entries, and there was no time to test that well.

**Test.** The script of this name.
