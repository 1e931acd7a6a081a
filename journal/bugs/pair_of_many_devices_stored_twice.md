# A pair with over 1,024 devices was counted twice

Found by an independent test of the clients and connectors.

**How it showed.** Sums over time for 1,500 meters counted both replicas.

**Cause.** Each device had its own election, which was forgotten before the other replica's copy came.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
