# A restored cluster placed its regions anew at each restart

Found by an independent test.

**How it showed.** A cluster that had split a region was restored, and one storage node drained. After a restart of the controller, half of the regions moved, with `--balance off`.

**Cause.** As in [the early drain](restarted_controller_ends_log_drain_early.md), the controller acted before it had read the settings. The retired region looked live, and a restored cluster has no placement for it. So `Founding` took the cluster for a new one, and evened it out for two minutes. The unplaced children of a split under way had the same effect.

**Fix** (a840af8b). If any region seems unplaced, `Founding` waits for the loaded layout and looks again. It does not count the children of unfinished splits, which are the splitter's to place.

**Test.** `FoundingTest`, which failed without the fix. The case of unplaced children has no test of its own.

**Cost.** The first placement waits for one reading of the settings.
