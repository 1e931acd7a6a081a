# A gateway that was called down outlived all that knew the election

Found by the manual, which admitted it.

**How it showed.** Both copies of a sample could be left out. A test saw it once in 9 runs. It was not shown again before the fix, and has no script.

**Cause.** Elections lived only in gateways' memory. Gateways now keep no state about pairs.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`.
