# Open: a hot region that has moved never catches up

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain (one move).

**How it showed.** With `--write-buffer 2GiB`, a region with 30% of the writes moves. Its reads get 503 ("does not lead it") until the load stops: 112 s in a longer run. It shows as `active`, and its senders are not slowed. A flood of 3,000-line requests does the same with default buffers and idle cores.

**Cause.** `Region.endCatchUp` claims after 6 s, however far behind. `Replayer.readPage` reads one page of 1 MiB at a time, slower than writes come. `Backlog.add` omits what arrives while replay awaits the log, so `HotRegions.delaysReads` never fires.

**Not yet tried.** Slow heavy senders while the backlog does not shrink; pipeline pages.

**Test.** The script of this name, which is expected to fail.
