# A mistaken start took a founding log node's id for good

Found by an independent test of [the fix that brought it](id_of_another_role_strands_regions.md), 95767d2e. No release had it.

**How it showed.** A gateway started once as `l3`, before the log node `l3` ever had. That log node was then refused at every start, and its topics never began.

**Cause.** An id belonged to whichever role started under it first, and the founders in `cluster/spec` did not count.

**Fix** (4b748ff3). A founder's id is a log node's from the start. Other roles are refused it, and the founder is let in whatever came before.

**Test.** `CommandLineTest.mistakesBeforeAnyClusterRuns`. It was not run without the fix, where the gateway would run on; the finder's script showed that.

**Cost.** One more read of the store at a start.
