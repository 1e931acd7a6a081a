# Replicas that cut their batches differently lost a series

Found by an independent test of the clients and connectors.

**How it showed.** Both replicas got 204 for a series that was stored from neither.

**Cause.** The labels that a batch's rows shared chose the election, so a row's two copies could each lose one.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
