# Refused writes kept a replica elected

Found by an independent test of the clients and connectors.

**How it showed.** While one replica got 503, the other's samples got 204 and were stored nowhere.

**Cause.** The election advanced as a write was parsed, and no refusal undid that.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
