# Open: a late node's regions do not go back if the controller restarts first

**Found by** an independent test of [the fix for staggered restarts](staggered_restart_loses_placement.md) (71b44ca7), which left this case.

**How it shows.** A storage node is late from a whole restart, and the controller restarts again before it returns. With `--balance off` the node then stays empty.
In one run, the children of a region that had split meanwhile did not go back either.

**Cause,** by reading. `Region.home` is only in the controller's memory.

**Left to try.** Log it with the placement, and hand it to children. No fix was tried.
