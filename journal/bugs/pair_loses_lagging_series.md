# A takeover lost the series whose timestamps lag

Found by an independent test of the clients and connectors.

**How it showed.** A series stamped 10 minutes behind its target lost that whole lag at a takeover.

**Cause.** The election went by a target's newest timestamp, not by each series'.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
