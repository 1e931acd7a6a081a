# A slow gateway clock blocked takeovers

Found by an independent test of the clients and connectors.

**How it showed.** After a replica's death, the other's samples got 204 and were dropped.

**Cause.** The election cut timestamps down to the gateway's clock, so none looked new.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
