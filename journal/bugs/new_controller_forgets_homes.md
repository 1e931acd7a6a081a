# A late node's regions did not go back if the controller restarted first

**Found by** an independent test of [the fix for staggered restarts](staggered_restart_loses_placement.md) (71b44ca7), which left this case.

**How it showed.** A storage node was late from a whole restart, and the controller restarted again before it returned. With `--balance off` the node stayed empty.
The children of a region that had split meanwhile did not go back either.

**Cause.** `Region.home` was only in the controller's memory.

**Fix.** The controller logs it as `Change.Home`, and a child takes its parent's. The record needs format level 5, so until the finalize a new controller still forgets.

**Test.** `FailoverTest.regionsGoBackToNodesThatReturnLateFromARestartOfEverything`, whose new case failed without the fix. The children were checked only by a script.

**Cost.** Two small records for each region that leaves and returns.
