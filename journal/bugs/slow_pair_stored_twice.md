# A pair that polls slowly was counted twice

Found by an independent test of the clients and connectors.

**How it showed.** With polls every 15 minutes, both replicas were always stored.

**Cause.** A lead of 2 minutes was a takeover, whatever the interval.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
