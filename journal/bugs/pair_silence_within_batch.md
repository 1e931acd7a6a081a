# A silence inside one batch was never filled

Found by an independent test of the clients and connectors.

**How it showed.** The other replica's samples for 10 minutes of silence got 204 and were dropped.

**Cause.** The election saw only a batch's oldest and newest time.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
